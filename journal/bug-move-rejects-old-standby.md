# Beside a standby of 0.3.0, a `move` stayed `catching_up` if another standby had been removed

A model found it on real processes at 0deecd21. No release had the bug.

**Cause.** An in-sync set keeps a removed host until the fence rises, and any such host made the search distrust a copy without a set.

**Fix.** The search distrusts that copy only if the local set is superseded or [omits its sender](bug-fetched-exclusion-trusts-old-standby.md). Otherwise no exclusion has let the removed host hold a change alone.

**Cost.** None.

**Test.** `InSyncMembershipTest.copyWithoutASetConfirmsAHostThatRemovedAnotherAndWasNeverExcluded`.
