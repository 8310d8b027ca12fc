# `FailoverClient` never asked for the stale mark

A known gap of 0.5.0, listed by a model from the manual: a node closes a version 2 connection whose routes it cannot tell within 3 s of a stale log, which loses all its holds.

**Cause.** The mark needs the listener's help, and `onStaleMark` does nothing by default. Passing it on would have left old verdicts standing in existing programs.

**Fix.** `FailoverClient` speaks version 3, and `MarkedRoutes` turns the mark into a change for each decided route, with one profile too. The node sends nothing for a route that it finds unchanged after a short outage, so
the client announces those again once the mark is cleared.

**Cost.** Up to four bits for each route, in words of 64 ids. Scattered ids take about 70 bytes each. A plain `StreamClient` keeps no routes, and still asks only on request.

**Test.** `ListenerOrderTest.failoverClientTurnsTheStaleMarkIntoChangesAndGetsTheVerdictsBack`.
