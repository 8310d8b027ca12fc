# A standby that joins while the committer is down cannot go on alone (open)

A model's script for [the third host's share](bug-third-host-refills-share.md) found it at be1ae01f: its last read of the budget got status 503. 0.3.0 answers.

**Cause,** from reading. Only the committer issues an in-sync set, so none names the new host. It stays current by fetching from the other standby, until that stops. No fix has been tried.

**Test.** `InSyncMembershipTest.standbyThatJoinedWithoutItsCommitterGoesOnAlone`.
