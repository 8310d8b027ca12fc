# A verdict that the verifier's own change had outdated could stand for another network's 23 s

A model found it by reading, and a simulation confirmed it. It was not run on real processes.
A neighbor becomes a customer, and a network on the route's path commits and then does not answer. The route stayed `valid` for 23 s after that commit.
A standby may learn its network's change 20 s late, so the sum could exceed the 30 s.

**Cause.** A path kept the first expiry that it got, and changes that [share a scan](bug-mass-expiry-before-23-seconds.md) take the later one.

**Fix.** An own change lowers the expiry to 2 s for the paths whose neighbor has a new relation, or for all received paths if the host cannot open its commitment. Other paths keep their 23 s.

**Cost.** Two searches of the policy for each path in the scan of an own change. Not measured.

**Test.** `VerdictExpiryTest.epochDoesNotProlongAVerdictThatAnOwnChangeOutdates`.
