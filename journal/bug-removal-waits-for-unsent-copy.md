# `standby remove` and `rotate all` never finished if the other host replied but could not call

A model found it, testing 7a3c2872. No release had it.

- **Symptom.** Behind a one-way firewall, the standby committed a policy. Its removal at the other host timed out, and it went on serving.
- **Cause.** The search for the missing commitment saw it in the fetched copy, discarded that copy, and waited for the standby to send one.
- **Fix.** The search merges the copy. One that does not rebuild counts as absent, so no host can prolong the wait.
- **Cost.** None.
- **Test.** `MissingCommitmentTest.removalAdoptsTheCommitmentOfAHostThatRepliesButSendsNoCopy`.
