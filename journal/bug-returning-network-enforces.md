# `move --as` back to a former host turned report-only into enforce, unnoticed

A model found it while testing the fixes of 0.4.0 on real processes.

- **Symptom.** The network had set `report-only` on its new host. The former host's other network changed its settings later, and after the return the mode was `enforce`.
- **Cause.** The generations of different hosts were compared as one number, which any network of a host raises.
- **Fix.** Each network's entries hold a version vector: for each host, a marker of the generation up to which they include its changes. One rule replaces those for old disks, moves and
  backups of one network: the settings are lost while a marker is behind that host's generation in the log. Markers are ordinary entries, so backups and hosts of 0.3.0 carry them.
- **Cost.** One entry for each host and network, and one more exchange for each change. Not measured.
- **Test.** `MovedSettingsTest.aNetworkThatReturnsWithoutItsChangeIsLostWhateverItsFormerHostHasChanged`.
