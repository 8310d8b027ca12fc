# A commit under a clock that was far ahead postponed the sealing of new customers

A model suspected it from the code of 72a28ff1, and another reproduced it in a test.

- **Symptom.** After the clock was corrected by a year, the next refresh of the bundle was a year away.
- **Cause.** The time of the refresh is a stored wall time.
- **Fix.** A refresh that is over 14 days away is due at once. Half of that margin lets the hosts' clocks differ.
- **Cost.** One epoch after such a correction. A clock that was ahead by less can still delay one refresh by up to 7 days.
- **Test.** `RecommitRecoveryTest.refreshesACommitmentThatWasMadeUnderAClockFarAhead`.
