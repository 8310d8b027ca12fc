# Several tests had been eased when the code that they cover was rewritten

A model found them in [two reviews](promise-check.md) of the tests' history, and the last three rows in later ones.

**Cause.** A rewrite changed a limit or a layout, or made a test depend on timing, and the test was adapted to pass. **Fix:**

| Test | Now |
|---|---|
| `LookupOverloadTest`, `RandomTrafficTest` | Already restored: 60 ms, and recovery in 29.8 s |
| `SealedAnswerTest`, the window | Has its 1,500 verifiers again. A session's guarantee ends at 1.5 windows by design, so the test pins that limit: 1,023 verifiers leave it, and 1,024 end it |
| `SealedAnswerTest`, many sessions | Exactly 1.5 windows are admitted. The bound on all lookups is the observed 6,528, where it was 8,191 |
| `PathStoreTest` | Has its 2,000 seeds again, a tenth of them long. `WatchedPathsTest` asserts that a repeated path gets the same id |
| `BmpSessionTest` | Sends terminations and messages under 6 bytes again, and fails on any logged error |
| `VoidedTreeTest` | Asserts again that a request which reaches the former committer is valid. The standby stays in its warm-up, so that round trips do not choose the host |
| `AnswerCacheTest` | Stricter for each link. The old 98,000 links in 12 MiB were a full table of the old layout, at 128 bytes each. The test fills the present one: 160,000 in 16 MiB, at 105. A second test bounds every size, also right after a doubling, to 202 bytes a link. 98,000 links now lie just past a doubling and take 15.5 MiB; fitting them would need a higher load factor, and so longer searches for each verdict |
| `BgpSessionTest`, `UpdateParserTest` | Unchanged. The first asserts the exact batch at which reading stops, and the second lost only the test of a removed class |
| `MovedLedgerTest` | Moves with the stored in-sync set again. Its callers stop the committer first, so that no exclusion is recorded |
| `RelayBundlesTest`, the expired cases | The periodic scan could remove the bundle before the lookup. `LookupHandlerTest` looks it up in virtual time, while it is stored |
| `CollusionBenchTest` | Accepts [a repeated measurement](bug-stall-empties-leak-measurement.md) only after a recorded stall |

**Cost.** None in the product.
