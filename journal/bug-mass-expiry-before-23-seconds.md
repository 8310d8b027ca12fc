# When the refresh of many paths failed at once, all their verdicts turned `unknown` well before 23 s

A model found it by reading the fix in [bug-early-verdict-expiry.md](bug-early-verdict-expiry.md). No release has it.

**Cause.** Verdicts ended earlier by the whole estimated time of the scan that ends them, as if that scan had to finish at 23 s. It has until 30 s.
The estimate also included the time in which a scan yields to new updates, and did not fall as the scan proceeded.

**Fix.** The expiry scan starts at the expiry, has most of the event loop at once, and precedes the table's other scans. Only an estimate above 6 s
moves it forward, and it stops again when the rest fits. The estimate is 1.5 times the measured time of the loop's evaluations.

One session of distinct leaked paths, whose witness commits and is killed; real processes, one run each, on a busy machine:

| Paths | First leak ends | Standing at 22.7 s | Last leak ends |
|---|---|---|---|
| 800,000 | 23.1 s | All | 26.6 s |
| 3,000,000 | 10.6 s | 799,408 | 26.7 s |
| 3,000,000, before the fix | 8.1 s | None | 20.7 s |

**The limit.** Each route needs an evaluation and a push, here 4 µs together. So 3,000,000 need 12 s, and cannot all end between 23 and 30 s.
The 30 s come first, because an outdated verdict is wrong and an early `unknown` is not. For the same reason one event loop cannot refresh more than
about 6,000,000 paths in 30 s. Only a new frame that ends many verdicts at once would lift that, and BGP has none.

**Cost.** While verdicts expire, new updates wait up to 4 ms. One more subtraction for each step of a scan; not measured.

**Tests.** `VerdictExpiryTest`: `manyLeaksWhoseRefreshFailsAtOnceAllStandFor23Seconds` and `eventLoopThatIsTooSlowEndsOnlyAPartOfTheLeaksEarly`.
