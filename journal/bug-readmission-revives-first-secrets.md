# After a second admission, an old disk with a network's first secrets kept the network

A model found it, testing 7a3c2872.

- **Symptom.** The host from before a `move` started first and accepted a rotated credential. The new host stayed `moved`.
- **Cause.** A host with newer secrets waited for the committer to restore a sequence number, but first secrets have the number 0.
- **Fix.** The old host finds the last committer in the log's history, and does not bind itself. A host of 0.3.0 does, so one with newer secrets replaces a committer at number 0 while the log has no commitment.
- **Remains.** If an old host of 0.3.0 commits a policy before the new one starts, only `move` helps. The log then looks like that of a working committer of 0.3.0, which an old disk must not evict.
- **Cost.** [A read of the history](bug-readmission-accepts-old-secrets.md).
- **Test.** `ReadmissionTest.hostFromBeforeAMoveDoesNotBindItselfAfterTwoRevocations` and `hostWithTheFirstSecretsYieldsToTheHostOfAMove`.
