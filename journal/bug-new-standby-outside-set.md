# A standby that joined while the committer was down could not go on alone

A model's script for [the third host's share](bug-third-host-refills-share.md) found it at be1ae01f: its last read of the budget got status 503. 0.3.0 answers.

- **Cause.** Only the committer added hosts to the [in-sync set](in-sync-set.md). The new host stayed current by fetching from the other standby, until that stopped.
- **Fix.** The set lists the excluded hosts, and any host that is in sync adds every other bound one. The committer acknowledges a change only after a sync that shows no bound host outside both lists.
  So a change that does not wait for the new host was on the adding host before the binding.
- **Cost.** One more list in the store and in a copy. A new standby waits up to 10 s at its start for a host that replies to add it.
- **Tests.** `InSyncMembershipTest.standbyThatJoinedWithoutItsCommitterGoesOnAlone`, `copiesAreIncomplete…` and `standbyDoesNotAddAnExcludedHost…`.
