# Independent tests of 0.5.0

A model that wrote none of the code ran real processes while the changes landed, from 08bc4fa5 to 510e2da1. The machine had load averages of 50 to 195 on 32 cores, and the JVMs
ran without the optimizing compiler. So **only the section on a quieter machine says anything about latency.** The routers were BIRD 2, FRR 8 and GoBGP, in network namespaces. The scripts were throwaway code.

## What broke

| Finding | State |
|---|---|
| `policy set --providers none` was committed without a warning while the provider's session was up but sent no route, as with a static default, or was down for a moment | Fixed, and rechecked |
| A node of 0.4.0 took the refusal of its version for a revocation. Its `status` advised a new admission or a restore | Fixed, and rechecked with a newly started node. The upgrade text is in its log, not in its `status` |
| A replica of 0.4.0 beside new ones got no text, and neither side logged the cause | The new replicas and `log status` now name it. The old one still logs nothing about it |
| In Routinator's merged ASPA record, one expired object voided a valid one | Fixed, and rechecked |
| With a standby and a stale log, no command lists the held routes | Kept and documented: such a host cannot know whether a credential was replaced |
| `bench faults --standbys 1 --networks 400 --seed 671884206` reported 677,732 violations of P2 and 558 of P3, for epochs that nobody submitted | **Open,** in the checker. They began after a host's clock step. By the code, a step of 40 days makes the periodic epoch due; the record does not have the step's size |
| `promises/run-local`: one host of a network with three had 4 spent guesses and no charged subject at its first read, before any fault | **Open,** and without a test. It was seen once, and refuses more, not less. An unconfirmed guess: `Limiter.applyMissedShare` forfeits a share while the third host joins |

That run of `bench faults` also failed its check of progress: at 4,000 updates/s, no second of the last 90 had every update decided. The misses were late results and timeouts, which the load
of the machine may explain. The promise check missed 99.9% in two periods of 3 s (99.84% and 99.897%), while its own recorder stalled for 120 ms.

## On a quieter machine

At 3e561086, each on 8 cores of its own, with default JVM options:

| Run | Result |
|---|---|
| `bench faults --standbys 1 --rate 20000`, with deadlines, without hosts' `clock_step` and `log_partition` | Passed: 58 faults, 6,875,900 results |
| `promises/run-local`, twice | No violation of safety, and the spent charge did not recur. **Both failed availability,** in 4 and 7 periods |

The periods with restarts had 88% to 100% in time in the first run, and 70% to 97% in the second; the misses were late results. After the reboot of all machines they had 94% and 77%.
The 24 JVMs share the cores, so a restarted one's warm-up may starve the others. **Whether that is a regression is unknown.** The same check against 0.4.0 gave no comparison: its recorder got
almost no results and did not end, for a cause that was not examined.

## What held

| Subject | Tried |
|---|---|
| Watched routes | 20 rounds in labs of 400 networks, each ending with 36,000 to 366,000 routes. Sessions shared paths, replaced, withdrew, closed and flooded with up to 60,000 announcements, while providers changed. Faults: one or all relays or replicas killed or paused, a paused host, a log that was stale. Each route ended on the result of a new request and, without a stated role, on an independent ramp check. Each request of an open session got one result, for its own path, and no acknowledged policy was lost |
| `bench faults` without standbys | 11 kinds, 33 faults, 389,826 results, no violation; deadlines were not checked |
| `promises/run-local` at 1,000 updates/s | 446,189 results and 1,270 acknowledged changes, without a violation of P1 to P5 |
| The log's resumption | 40 concurrent writers, with the newest entries on a bare majority. 4 of 5 resumed with one of those disks old and another absent, and waited with it empty. `log resume` resumed 2 of 3 and 3 of 5. Of 9,958 acknowledged changes none had a falling epoch, no host reported a fork, and `audit` passed |
| Held rejections, BIRD and FRR | Kept across a new MED, community or prepend, a route refresh, a lost alternative and the first host's death. Ended by a withdrawal, another path, `release`, expiry, and the other host's fresh result. No new route was rejected, not even on a held path. Also IPv6, strict mode, and GoBGP over BMP. A reset of the node's session ends the holds, as documented |
| The limit | A covering route that is withdrawn, replaced, itself a leak, a default, or of the other family; a released and an enforced neighbor on one prefix; two incidents of one neighbor |
| Roles | 8 combinations of neighbor and role over BMP. Only-to-Customer from a customer, a peer's own and a foreign one, and on an alternative. Empty paths of both families |
| Collectors | 7 text and JSON forms on 3 endpoints, and MRT with a foreign and the own local ASN |
| ASPA records | Unions with expired, failed, empty and AS0 records; an expiry under a watched route, in both directions |
| The provider sweep | After 60 queriers had asked about a provider and others had spent the budget, a new querier got no answer about any listed ASN, also with `evidence=true` |
| Cutting the network off | `set`, `remove`, a provider turned peer, `PUT` and `PATCH`, a default route alone, a router without a session |
| The upgrade | 3 replicas, 2 relays and 4 members of 0.4.0. Policies, tokens, blocks, exemptions and the limit were kept, and earlier evidence passed `audit`. A node, a relay and a replica survived SIGHUP |

## Commitment format 2, by reading

A subject has one leaf as long as shape, leaf count and index come from the log. No keystream covers two plaintexts, since the root and the token's kind fix the plaintext.

- **A small tier names its subject.** With 129 or 1,153 ranked ASNs a tier has one leaf, so the length of a lookup shows the relay a link. A shape needs a least size for each tier.
- A verifier could fetch the whole entry to hide the tier, but did not check the padding. A relay could alter one byte and see from the retry whether it mattered. That mode is removed.
- Only providers have lookup entries, so a bundle's padding must cover them. A question about the prover itself must be refused, since its leaf holds the provider claim.

## Tests that became less strict, as of 3d23e67b

| Test | Change |
|---|---|
| `LookupWindowTest` | The largest cold burst may lose 1%, not 0.1% |
| `LookupOverloadTest` | The mean time of an answer may be 70 ms, not 45; one bound on a miss is 140 ms, not 90 |
| `TimingTest` | The planted fault for a paused host's lookup timeout is gone |
| `RelayBundlesTest` | All but one hit of a flood may be refused |
| `HostileRelayTest` | It accepts `timeout` beside `unreachable` |
| `HttpLeakTest` | A bound of 2 s is retried until one request meets it |

The first four were then restored (read, not run): the largest burst keeps 0.1% as an expected failure. The deleted tests of mixed releases were not reviewed.

## Next

1. Run `promises/run-local` on 32 idle cores, beside 0.4.0's own copy of it. Give the lab's checker automatic epochs.
2. Find the spent charge: join a third host many times, and read each budget.
3. Not tried: BIRD 3, FRR 10, OpenBGPD, a table large enough to need the stale mark, the relays' fair shares under a bandwidth cap, and replacing a relay when more than two are listed.
