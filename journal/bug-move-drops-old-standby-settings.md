# A `move` silently dropped the enforcement settings that a standby of 0.3.0 had acknowledged

A model found it, testing 7a3c2872.

- **Symptom.** The moved host enforced, without a warning, although the standby had acknowledged `report-only`.
- **Cause.** Version 0.3.0 replies to the fetch of its settings with nothing, which counted as no change.
- **Fix.** Version 0.3.0 does send all its settings to a listed host that has restarted. So the moving host listens at the replaced host's address, with its key, and answers heartbeats until they arrive.
  If it cannot, it marks its settings as lost: it rejects no route, and `status` warns.
- **At another address.** No replication call of 0.3.0 returns the settings, and it dials only listed addresses. But once the move has outdated its secrets, it adopts any copy with a higher sequence number.
  So after the move the node sends it its own copy, with the new machine's address and that number plus 1. The standby stays outdated, gets no new secret, and dials the new address.
  This second fetch asks hosts of any version, so it also gets changes from during the move, and those of a standby that was down at the start.
- **Rejected options.** Waiting for the standby's upgrade would stall a documented move. Its HTTP address is in neither the log nor the store.
- **Cost.** The start takes about a second more, and the node only reports for a few seconds after a move to another address. If the standby cannot dial the new machine, that lasts until the operator runs `enforcement mode`.
- **Test.** `MoveFileTest`.
