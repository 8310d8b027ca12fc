# After a release at one of two hosts, the page misstated what the router did.

Found by a model, testing 0.5.0 in Chromium. The warning went while the router still rejected. After the second release the rows still read "rejected" in green, and after a reload "Not loaded".

**Cause.** Each host knows only its own holds. A host with a standby refuses the lists without the log, and the page kept its last rows as they were.

**Fix.** The network's status warns that another host may hold leaks, and the release says that each host needs one. A row that cannot be refreshed reads "not known now", and an empty list names the cause.

**Cost.** The lists and the saved evidence stay refused during such an outage, because the other host may have replaced the credential. The warning stays after the last release, which no other host can learn of.

**Test.** `PageTest.aReleaseAtOneHostDoesNotClaimTheStateOfTheOtherOrOfTheRoutes`.
