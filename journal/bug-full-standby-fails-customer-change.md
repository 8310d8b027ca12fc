# A standby's full disk failed a change of customers that was in effect, and that standby kept the old list

A model found it, testing 6701a469. Release 0.3.0 acknowledged the change, and its standby was stale too.

- **Cause.** The probe wrote nothing, so it passed. The copy then failed, and nothing told the standby that it was behind.
- **Fix.** A failed copy excludes the standby from the [in-sync set](in-sync-set.md), and the change is acknowledged as not replicated.
- **Left as it is.** A committer that cannot write fails the change that its standby forwards, since a takeover for it would show in the log. Repeating the policy at the standby takes over, after which changes succeed.
- **Cost.** The exclusion dates the first write that failed.
- **Test.** `InSyncSetTest.standbyThatCannotWriteIsExcludedAndFailsNoChange`.
