# A new community ended a hold over BMP, and a release ended incidents

Found by two models, testing 0.5.0. With the log down, a leaker repeated a held leak with one more community, and FRR installed it. And after `enforcement release`, a BIRD that filters sent its leaks again without the tag, and their incidents became `ended` as it began to use them.

**Cause.** `RouteStore.watchRoute` took any change of the verified fields for a withdrawal and a new route. Only BGP had an exception, only for holds, and it never gave the verifier the new tokens.

**Fix.** A route that has had a leak is announced under its old id if its role, neighbor and path are unchanged, so the verifier [keeps the leak, hold or lapse](leak-end.md). That replaced BGP's exception.

**Cost.** Each set of attributes has a hash of its path: 8 bytes, about one for each route of a real table.

**Tests.** `BmpSessionTest.leakKeepsItsRouteIdUntilItsPathChanges`, `HeldRejectionTest.repetitionOfAReleasedLeakIsNoWithdrawal`.
