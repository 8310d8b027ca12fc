# Moving one network to a running member's host with an old backup turned `report-only` back into `enforce`.

- **Found** by a model, testing afcdde39. The mode was `enforce` after `restore` and `move --as`, without a warning.
- **Cause:** A host that the log knew compared its settings only with its own generation.
- **Fix:** Each moving network's settings are compared with the generations of its former hosts. The new host's generation then rises to theirs.
- **Cost:** Not measured.
- **Test:** `MovedSettingsTest.aBackupOfOneNetworkIsLostOnlyIfOutdated`.
