# A `move` silently dropped the enforcement mode of a standby of 0.3.0 that it could not reach

A model found it on real processes at 863cd0c4.

- **Symptom.** The standby had acknowledged `report_only`. After the move was ended with `policy set`, or restarted during its final fetch, the new host enforced without a warning.
- **Cause.** A failed call only logged a warning. That suffices for a host of 0.4.0, whose changes the log numbers, but not for one of 0.3.0.
- **Fix.** A failed call marks the settings as lost, unless the store has seen all hosts of the network upgraded. The first fetch saves that mark, so it outlasts a restart. A later successful fetch clears it.
- **Cost.** Such a move only reports until `enforcement mode`, even if nothing had changed.
- **Test.** `MoveFileTest.unreachableHostMakesTheSettingsLostUnlessItIsUpgraded`.
