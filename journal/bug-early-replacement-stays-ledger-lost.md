# A replacement standby beside a host of 0.3.0 stayed `ledger_lost` if it joined before the removal

A model found it on real processes.

- **Symptom.** The standby of a committer of 0.3.0 failed. The operator added a new one and then removed the failed one. The new standby was still `ledger_lost` 35 s later. It inherited a share if the removal or the committer's upgrade came first.
- **Cause.** At the removal, `Limiter.discardSnapshots` drops each snapshot of 0.3.0, which does not show whether it precedes the removal. Nothing requested another.
- **Fix.** The group counts such discards. A link requests its partner's ledger again if the count has risen since it sent the last answered request, so a discard during a call is not missed.
- **Cost.** One more export from each partner for such a removal. The messages are unchanged.
- **Test.** `PartnerLinkTest.replacementBesideVersion030InheritsIfItJoinsBeforeTheRemoval`. It replaces a test of the same scenario that had no link, and so could request nothing.
