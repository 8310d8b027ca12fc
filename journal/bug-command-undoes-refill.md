# A command beside a running node took back the budget's refill

A model found it in 0.5.0: after `rotate credential router`, 24 refilled guesses were spent again.

**Cause.** A command has no cache, so it writes the ledger's old clock, and the host then restarted its own count.

**Fix.** `RecordTracker` keeps its lead over an adopted record whose buckets it already has.

**Rejected.** Always keeping the larger clock. A charge that a lagging host dates in the past would be partly refilled at once. So a charge by such a host still takes back the refill, which errs towards privacy.

**Test.** `HostClocksTest.writeOfAnotherProcessKeepsTheRefillUnlessItCharges`.
