# With every host behind, a standby refused the policy with all three lists that its status asked for

A model found it on real processes at a49c5a72. No release had the bug.

- **Cause.** A standby that is out of sync refuses a policy in which only customers differ, so that the committer orders it outside the log. It did so even if the committer was out of sync too.
- **Fix.** It takes over and commits an epoch if the committer has replied, and no reply is from a host in sync.
- **Cost.** A host that is out of sync finishes one search before it evaluates a policy.
- **Test.** `InSyncSetTest.standbyAcceptsAllListsIfItsCommitterIsBehindToo`.
