# A removed standby's share of the charges and disclosures was refilled

Several models found it independently, testing 72a28ff1.

- **Symptom.** 10 to 12 charges under a limit of 8, if `guess_limit` was 0 or a third host was stopped during the removal; 6 providers disclosed under a limit of 4.
- **Cause.** A host inferred a gain from its limit in memory, which starts as the whole and is 0 under `guess_limit = 0`. Disclosures were never adjusted.
- **Fix.** The ledger stores the share. A removal scales the unspent fraction of the charges and of the disclosures by the ratio of the host counts, whatever the limits are then. A host that was down during both a removal and an addition applies them one after the other.
- **Cost.** Going from three hosts to two can forfeit one charge more than was paid. The journal has two new entry types; exports stay readable by 0.3.0.
- **Test.** `ShareChangeTest` and `ReplacedHostShareTest`.
