# A `move` silently dropped the enforcement settings that a standby of 0.3.0 had acknowledged

A model found it, testing 7a3c2872.

- **Symptom.** The moved host enforced, without a warning, although the standby had acknowledged `report-only`.
- **Cause.** Version 0.3.0 replies to the fetch of its settings with nothing, which counted as no change.
- **Fix.** Version 0.3.0 does send all its settings to a listed host that has restarted. So the moving host listens at the replaced host's address, with its key, and answers heartbeats until they arrive.
  If it cannot, it marks its settings as lost: it rejects no route, and `status` warns.
- **Remains.** After a move to another address the change is not transferred. No replication call of 0.3.0 returns it, that version dials only the listed address, and the log and the store have neither its HTTP address nor a credential.
- **Cost.** The start takes about a second more. After a move to another address beside a standby of 0.3.0, enforcement is off until the operator runs `enforcement mode`.
- **Test.** `MoveFileTest.getsTheSettingsOfAHostOfVersion030OrMarksThemAsLost`.
