# A host that was killed just after acknowledging an epoch did not repeat it after a forced recovery

A model saw it once, testing the fixes of 72a28ff1. Another showed in a test that the reply preceded the write.

- **Cause.** A host repeats only a root that its store records as logged. It replied to the request before it saved that record.
- **Fix.** The reply to a change with a new epoch waits for that write.
- **Cost.** One store write moves before the reply; not measured.
- **Test.** `LateLostCommitmentTest.acknowledgedEpochIsSavedAsLogged`.
