# An incident never ended because of a route that cannot leak on its link

Found by a model, testing [an unreleased fix](bug-unproven-leak-ends-incident.md). A client returned with a route of the former leaker's customer, whose origin's node was down. The incident stayed `unknown`.

**Cause.** `UnansweredLinkScan` counted a missing answer anywhere on a path over the link.

**Fix.** The scan evaluates such a path from the cache, and counts it only if the missing answers of members could put its first leak on that link (`VerdictRules.mayLeakFirstAt`).
A timeout was rejected, since it would close the incident of a leak that is still in use.

**Cost.** The scan covers 512 paths in a slice instead of 4,096, and evaluates the unanswered paths over the link until it finds one. This was not timed.

**Tests.** `LeakEndTest.linkIsAnsweredIfNoAnswerOfASilentMemberCouldProveALeakOnIt`. `VerdictRulesTest` compares the predicate with every completion of every three-hop path.
