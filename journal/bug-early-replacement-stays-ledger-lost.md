# A replacement standby beside a host of 0.3.0 stays `ledger_lost` if it joins before the removal

A model found it on real processes. It is open.

- **Symptom.** The standby of a committer of 0.3.0 failed. The operator added a new one and then removed the failed one. The new standby was still `ledger_lost` 35 s later. It inherits a share if the removal or the committer's upgrade comes first.
- **Cause.** At the removal, `Limiter.discardSnapshots` drops each snapshot of 0.3.0, and nothing requests another: `PartnerLink.needsLedgers` stays false.
- **Fix.** None was attempted. The link could request the ledgers again after a removal.
- **Test.** `ShareChangeTest.aReplacementBesideVersion030InheritsIfItJoinsBeforeTheRemoval`, expected to fail. It has no `PartnerLink`, so a fix there needs a test with real links.
