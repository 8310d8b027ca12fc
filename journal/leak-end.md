# One rule for the end of a leak

**Problem.** Models that tested 0.5.0 found seven ways in which a missing answer ended a leak. Each place had its own list of reasons that count as "no information", and each list was short:
the verifier's lacked a dropped ASPA record and a revoked member, the failover client's lacked `no_commitment`, `budget_exceeded` and `bad_proof`, and only BGP knew that a repetition is no new route.

**Invariant.** A leak ends only by its withdrawal, a changed prefix, role or path, or answers that refute it.

**Options for the predicate.**

| Option | Outcome |
|---|---|
| Extend the lists of reasons | A result has one reason, the first from the origin, so `no_commitment` hides every later cause |
| Every end that the leak cited has answered again | Too strict. A repaired hop is asked only at its new customer, so a repaired path with a non-member would have stayed a lapse for good |
| Fill each missing answer with the leak's, and run the ramp check | Chosen: `VerdictRules.refutesLeak`. Only ends that denied a provider matter, so a leak needs one `int` |

Ends that are 16 hops apart share a bit, which can only keep a lapse open. `VerdictRulesTest` compares the predicate with the definition on all pairs of three-hop paths.

**Repetitions.** A route that is announced again with its prefix, role and ASNs keeps the bit of its leak or lapse while it awaits its result, also on a path record with other tokens.
That replaced `repeatHeldResult`, and the rule that a stale log applies each update alone. The stream server asks `hasLeak` before it withdraws an overloaded route.

**Costs.** A table with any leak looks up each announced route id twice. A leak's summary has 4 more bytes. An incident whose proof rested on a deleted ASPA record or a revoked member stays `unknown` until its routes change.
Announcements of leaks are parsed under overload, so a table of nothing but leaks is slowed and not refused.

**Speed.** `benchmarks/run ColdVerifier` and `benchmarks/run RouterTable -wi 2 -i 5`, alternately on a VM with 32 cores (AMD EPYC). The later commit also has other fixes.
Only the first pair ran undisturbed, and it shows no cost. The other runs waited for the VM's host, so this cannot exclude a cost of a few percent.

| Commit | Wait for the host's CPUs, s | Cold resets, ns a route | Cold table, ns a route | BMP table, ms |
|---|---|---|---|---|
| `0a3f0acb` | 0.9 | 5,680 | 384 | 1,248 |
| `654be871` | 1.5 | 5,674 | 385 | 1,287 |
| `0a3f0acb` | 33 | 5,606 | 372 | 1,716 |
| `654be871` | 215 | 8,955 | 917 | 1,849 |
| `0a3f0acb` | 211 | 9,097 | 1,079 | 1,726 |
| `654be871` | 132 | 9,012 | 1,020 | 1,762 |

With that many iterations the BGP case gave no complete result on either commit; the cause was not examined. The Java client was not timed.

**Not changed.** A repeated leak whose answers are missing gets `unknown` at once, although its earlier result could have stood for up to 23 s. The incident stays open.

**Tests.** `LeakEndTest` and `RepeaterHoldTest` run a model of the routes under random faults. On 0.5.0, 13 of 14 and 101 of 106 of their cases failed.
