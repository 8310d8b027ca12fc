# One flipped bit in `incidents.db` kept the node from starting.

Found by a model, testing 72a28ff1: a damaged `start` gave `DateTimeParseException` at each start.

**Cause.** Only `IOException` counted as an unreadable history, but the times and the prefix are parsed later.

**Fix.** All entries are parsed before any is added, and every failure gives the documented warning. An entry's id must equal its row's. It costs nothing.

**Test.** `LeakTrackerTest.runsWithoutAHistoryWhoseIncidentIsDamaged`.
