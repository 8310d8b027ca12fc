# A policy that a forced recovery had lost replaced a later acknowledged one

A model found it, testing 1ca710b6.

- **Symptom.** The next takeover committed the lost providers.
- **Cause.** The recovery lowered the fence, which only hid the stored row until the fence reached its old value.
- **Fix.** A host voids its pending change for good when the log's fence is below that of the change.
- **Cost.** None.
- **Test.** `LostStateTest.laterFenceDoesNotReviveAChangeThatAForcedRecoveryLost`.
