# A `move` silently dropped the enforcement settings that a standby of 0.3.0 had acknowledged

A model found it, testing 7a3c2872.

- **Symptom.** The moved host enforced, without a warning, although the standby had acknowledged `report-only`.
- **Cause.** Version 0.3.0 replies to the fetch of its settings with nothing, which counted as no change.
- **Fix.** The moved host marks its settings as lost, as after an old disk: it rejects no route, and `status` warns.
- **Remains.** The change itself is not transferred, because 0.3.0 has no call that returns it.
- **Cost.** After every move beside a standby of 0.3.0, enforcement is off until the operator runs `enforcement mode`.
- **Test.** `MoveFileTest.marksTheSettingsAsLostIfAHostOfVersion030CannotSendThem`.
