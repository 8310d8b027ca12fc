# A neighbor that two hosts disclose counts twice towards `disclosure_limit`

Open. A model found it by reading 863cd0c4, and a test confirms it. With a limit of 2 and two hosts that have both answered about one provider, neither discloses a second. The limit is reached early, and never exceeded.

**Cause.** Each host counts its own disclosures against its own share.

**Rejected by reading.** Not counting the disclosures that a host in a lower slot lists. A new standby inherits its partner's disclosures, and must count them: after 6 of 8, it would otherwise allow 4 more.
A safe refund needs [marks](bug-retry-charges-both-hosts.md) of a host's own disclosures, and a stored state for a subject that is disclosed but not counted. A host of 0.3.0 reads these copies, and knows no further entry type.

**Test.** `SharedBudgetTest.disclosureThatBothHostsMakeCountsOnce`, an expected failure.
