# Testing lying relays, holds, failover and reports

A model that wrote none of the product ran these tests and made this review. The machine had 32 cores and a load of 50 to 300 from other work, so no run here judges speed.

## Findings

| Finding | How | State |
|---|---|---|
| `FailoverClient` released held leaks when a log outage began. Hosts go stale at different times, so it moved each route to the host that still served, and took that host's `unknown` without a hold. A repeated announcement lost its hold too | Reading, then `RepeaterHoldTest` | Fixed |
| Strict mode failed open again: after a restart without the log, BIRD installed 100 of 100 leaks. A host without current settings counted as report-only | The reproduction of [the earlier bug](bug-strict-mode-fails-open.md) | Fixed; its author ran the reproduction |
| A node no longer started on a full data disk | The reproduction of [the earlier bug](bug-no-start-on-full-disk.md) | Fixed, and tried again |
| Reports told a neighbor whether the verifier had cached any link of its choice | [Below](#reports) | Fixed, and tried again |
| A hung data disk makes a host stale, since a sync waits for the save of its cache. It proves nothing, but shows the state `ready` and opens stream sessions with a rotated credential | `fsfreeze` | Fixed in `a2b7b303`; not tried again |

**Both regressions had a reproduction that passed in 0.4.0.** The test suite passed with both, after the private record had replaced the code beneath their fixes.

## Are the rewritten tests as strict?

The comparison is with commit `264b98f5`, and covers the changed tests of `prover`, `http`, `cli`, `transport` and `relay` that lost ten lines or more, except for the fixtures' set-up.

| Test | Verdict |
|---|---|
| `StandbyTest` | **Four scenarios were lost, and are back:** a key rotation's epoch among alternating changes; a burst of all kinds of change at three hosts; a reset that refills once, and a token rotation that refills nothing; no refill on an old disk, an empty one or a new standby. All pass |
| `RestoreCommandTest` | Its interruptions were simulated by deleting files. `RestoreFaultTest` now runs the command on a file system that fails or stops at each creation or rename of a file, into three kinds of target. SQLite's own writes bypass it. The promise is weaker by design: a failed restore is no longer undone, but destroys no file |
| `HttpStandbyTest` | Stricter: each read must differ from the earlier state, and a replaced credential gets exactly 401 |
| `SealingTest`, `SlowRelayTest`, `PeerClaimTest`, `TokenExportTest` | Stricter: equality for a prefix, a binding test for an expected failure, an assertion for a wait |
| `BudgetTest`, `TokensTest`, `ProverTest`, `MemberTestBase` | The same assertions. The fuzz test of the old budget state moved to `OldBudgetTest` |
| `HttpLeakTest` | Slightly weaker, and left: the verifier now keeps tokens, so the result no longer shows that a listed route's were used. The test checks that they are attached |
| `SharedHostTest` | Lost its variant with a damaged host key, which `RestoreCommandTest` has for a host of one network |
| `Commitments` | Only a clock step of 3 days or more now excuses epochs, which is one step in five. It still excuses two for each host at any later time, since a history does not date an epoch |

`LostHostStateTest`, `LogRollbackTest` and `SharedLedgerTest` gained the missing variants: a late write against a rotation of tokens, credential or keys; a late rotation; a failed change on the only host's old disk; and tokens,
blocks, limits and charges across a rollback. None found a bug.

## The earlier reproductions

Of the 143 scripts that models wrote for 0.3.0, 103 passed unchanged at `5dbfc3a6`. Another 21 passed once their harness added standbys after the admission, and no longer read `is_current`.

| The other 19 | Count |
|---|---|
| The two regressions above, and the hung disk | 3 |
| A known issue: FRR's oversized UPDATE | 1 |
| They assert what the design changed: warnings and alerts about unreplicated changes (2), and a public ASPA record that ends at the admission and not at the first commit | 3 |
| Their set-up needs what is gone: `node.db` (3), each host's share of a limit (3), `secrets_outdated`, a commit after a listing, a fixed number of log entries, a backup of one network without its recovery key | 10 |
| Python's `copytree` fails on the new socket `node.toml.sock` | 1 |
| 3,000,000 paths could not be refreshed in 28 s on the busy machine, so the node closed the connection, as documented | 1 |

Six of the nine outage scripts pass unchanged. The other three need one line each.

| Script | Port | Result |
|---|---|---|
| A host loses only the log | Name each replica, since the lab's `log-*` also cuts off the relays | 0 of 337 leaks pass |
| The log is down for 60 s | Count `leak_held` as a rejection | 0 of 1,167 |
| A lost disk | Run the remedy that `restore` now names, `rotate credential router` | 100% of new paths are decided in all three cases. An earlier run failed at a load of 300, when a node took over 10 s to listen |

## The promise check

| Option for a lying relay | |
|---|---|
| A relay with defects compiled in | Shares code with the product |
| A TCP proxy | Can only drop and delay, since the connection is TLS |
| **A proxy that has the test federation's keys** | Chosen. It needs only the documented frames, and two levels of protobuf |

Each run used 500 updates/s. The planted faults were one-line edits of a copy of the product.

| Schedule | Planted fault | Result |
|---|---|---|
| `relays` | None, with the first forms of the replay and the fork | No violation in 181,233 results. Each lie had 99.99% in time or more |
| `relays` | A reply fits any request | 1,032 violations of P4, and 54 reads that lacked a change. At first the proxy replayed any earlier reply, which such a host took for a fork; it now replays one without blocks |
| `relays` | Blocks are not checked against the head | 22 failed proofs during `alter`, but **none during `fork`,** which then only substituted earlier blocks. With a bit flipped in half of the forged pages, `fork` gives 75 |
| `caches` | None | No violation in 135,885 results. 2,344 were held, and 57 decided from saved answers |
| `caches` | A repeated announcement loses its hold | 631 violations of the holds |
| `caches` | A saved answer counts whatever its epoch | **Missed at first.** The old disk returned after 84 s, and the policies have a period of 90 s, so its answers were true again. It now returns after 45 s: 2,120 violations of P2, and 61 of P4 |

Repeated updates get the checks of any other result. The recorder repeats them by itself, so this does not test `FailoverClient`; `bench faults --standbys 1` does.

`bench faults --standbys 1 --networks 1500 --rate 15000 --no-deadlines --no-warm-up --seed 8101` at `a89f75f2` found no violation in 9,217,364 results and 52 faults. Many results were late, at a load of 150 to 250.

**The last build, `094eb9d6`.** The default schedule at 2,000 updates/s broke no safety promise in 956,596 results, of which 1,852 were held and 46,927 repetitions. **It failed availability in 11 periods,** with 68 to 99.88% in time.
The load was 120 to 230, and the recorder itself stalled for up to 355 ms. Nearly all misses were late results, except in the last period, which followed a restart of all processes and also had stale and unreachable hosts.
The load is the likely cause, but that was not shown.

`relays` and `caches` have **no result on that build:** the tester's own time limit ended each before its history was complete. So the present forms of the replay, the fork and the old disk have only run to the end against planted faults.
Next: all three schedules on a quiet machine.

## Real routers

A script gave one router 6,000 prefixes from three neighbors, valid or leaked, on thousands of attribute sets. Each round changed 9,000 routes or more and one policy, beside one fault: a killed or paused host, both hosts killed,
a killed relay or watcher, a reset session, or a log outage of 28 s. The kernel then had to hold each prefix's best route that is no leak. It does not check the time in between.

| Router | Mechanism | Build | Rounds | Result |
|---|---|---|---|---|
| BIRD 3 | Rejections over BGP, with a standby | `a89f75f2` | 9 | Each converged, within 12 s |
| FRR 10 | BMP and `enforcement filters --watch` | `a89f75f2` | 9 | Within 6 s |
| FRR 8 | Rejections over BGP, with a standby | `e7bac593` | 6 | Within 8 s |

By reading, the watcher follows the first host whose log is fresh, even one that has just restarted and has no routes yet. It then loads an empty filter for a moment, although a standby has the full one. That was not run.

## Reports

P5, G1 and G3 to G5 hold by reading: a report has no proof, and a provider's check of its customers costs each at most one charge.

G2 did not. A customer or peer X announces the invented path `X A B` without tokens. If the verifier has the link between A and B from its own routes, and it is no provider link of B, the incident blames A, and X gets no report.
Otherwise X is blamed, and gets one. In a lab of five networks, X thus told a peer of A from a stranger, although both had `guess_limit = 0`.
An accusation now depends only on the two hops of the accused, and both paths give a report.
