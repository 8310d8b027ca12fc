# Several tests had been eased when the code that they cover was rewritten

A model found them in [two reviews](promise-check.md) of the tests' history.

| Test | Now |
|---|---|
| `LookupOverloadTest`, `RandomTrafficTest` | Already restored: 60 ms, and recovery in 29.8 s |
| `SealedAnswerTest`, the window | Has its 1,500 verifiers again. A session's guarantee ends at 1.5 windows by design, so the test pins that limit: 1,023 verifiers leave it, and 1,024 end it |
| `SealedAnswerTest`, many sessions | Exactly 1.5 windows are admitted. The bound on all lookups is the observed 6,528, where it was 8,191 |
| `PathStoreTest` | Has its 2,000 seeds again, a tenth of them long. `WatchedPathsTest` asserts that a repeated path gets the same id |
| `BmpSessionTest` | Sends terminations and messages under 6 bytes again, and fails on any logged error |
| `VoidedTreeTest` | Asserts again that a request which reaches the former committer is valid. The standby stays in its warm-up, so that round trips do not choose the host |
| `AnswerCacheTest` | **Not restored.** 98,000 links take 15.5 MiB, and the old limit was 12. The table doubles, and the test fills it: it allows 105 bytes a link for 160,000 links, where it allowed 128 |
| `BgpSessionTest`, `UpdateParserTest` | Unchanged. The first asserts the exact batch at which reading stops, and the second lost only the test of a removed class |

**Cost.** None in the product.
