# After a second admission, an old disk with a network's first secrets kept the network

A model found it, testing 7a3c2872.

- **Symptom.** The host from before a `move` started first and accepted a rotated credential. The new host stayed `moved`.
- **Cause.** A host with newer secrets waited for the committer to restore a sequence number, but first secrets have the number 0.
- **Fix.** It also replaces a committer at number 0 while the log has no commitment.
- **Remains.** If the old host commits a policy before the new one starts, only `move` helps. The log then looks like that of a working committer of 0.3.0, which an old disk must not evict.
- **Cost.** None.
- **Test.** `ReadmissionTest.hostWithTheFirstSecretsYieldsToTheHostOfAMove`.
