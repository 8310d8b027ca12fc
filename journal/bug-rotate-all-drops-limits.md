# `rotate all` replaced `disclosure_limit` and the other limits of `node.toml` with the defaults

Two models found it independently, testing 72a28ff1.

- **Symptom.** With `disclosure_limit = 2`, then `rotate all` and the documented `budget set --guess-limit 32`, one querier confirmed 10 of 10 providers. Sealing, which the limit suspends, resumed.
- **Cause.** `BudgetState.closeAll` stores an override of the whole `[budget]` table. Without an earlier override it started from the defaults. It also dropped `open_peerings` from an earlier override.
- **Fix.** It starts from the configured settings of the host that applies the request, and changes only `guess_limit`.
- **Cost.** None. An override that an earlier release stored cannot be told from a deliberate one, so it stays until `budget set --from-config`.
- **Test.** `RevokeAllLimitsTest`.
