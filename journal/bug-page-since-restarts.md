# A filtered leak's "Since" restarted when its action changed.

Found by a model, testing 0.5.0 in Chromium, with an exemption and with a switch of the mode.

**Cause.** BIRD sends the route again with or without the filter's tag, which the node took for a withdrawal and a new route.

**Fix.** A leak [keeps its route id](bug-bmp-community-ends-hold.md) across a change of communities. With BIRD 2, `since` of the API changed at each of three such changes on 0.5.0, and at none now.

**Cost.** No further one.

**Test.** `HeldRejectionTest.repetitionOfAReleasedLeakIsNoWithdrawal`. No browser test has a filtering router.
