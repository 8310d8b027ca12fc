# Warm restarts and lookup tokens

## Problem

A restarted node fetched every answer again. And a route that had lost its link tokens needed a live question in each epoch, which cannot cross every ocean in 200 ms.
No safe default makes the first sight of a link fast, so the aim is to make it the only slow one.

## Design

| Part | Code | Decision |
|---|---|---|
| Lookup token | `LookupToken`, `BundleBuilder` | A live `provider` answer carries it, in bytes that were zeros. A question with a token from before a rotation earns none, or the rotation would not end it |
| Sealing token | `AnswerCache` | An end keeps its lookup token, or the link token that last opened its answer. Halves count only as a pair from one route, and only after a hit, so a forged half is never sent twice |
| Saved links | `SavedLinks`, `LinkCodec` | One file for a host. An answer is restored only if a fresh mirror shows its epoch and 16 bytes of its root. In memory the epoch is enough, because a node restarts when its mirror forks |
| Saved mirror | `MirrorFile` | It is only the starting point of the first sync. No view shows it, so a fork discards it with no restart |
| Refresh | `LinkRefresher` | After a restart, outdated ends that no lookup can replace are asked with their answer tokens. The prover must refuse an invalid one, so nothing is guessed |

Rejected:

- **Lookup tokens alone.** A link that was first seen with its link token is never asked live, so it has none. A stripped route that arrives first after the next epoch would then ask live.
- **A field for the second half in every end.** It took a link's details from 48 to 80 bytes, and two tests of the cache's memory failed. An end that has only been looked up has no hashes yet,
  so the half lies in their word. Other ends' tokens are in pages that exist only once they are used.
- **A file for each network.** A lab host would sync thousands of files at each stop.
- **Refreshing by verifying a path of two ASNs.** That stops at the first `provider`, and so misses the `not_provider` answers that leaks rest on. It could also guess.

## Results

`bench restart --condition stripped --five-continents` sends a mass reset to cold verifiers, has some networks commit, stops and starts every host, and sends the same routes. The share that commits is that of an hour, a day, or all.
Routes whose peering has lost both tokens are left out, as in every such run. No verdict was wrong, and no budget ran out.

`--networks 6000 --hosts 10 --rate 30000 --routers 50` on 32 otherwise idle cores of an AMD EPYC, JDK 17, seeds 70 to 75. Each pair is 963cdc51 and 30c6d20a, which have the same verifier.
The virtual cores waited 7 to 58 s for real ones.

| Variant | Cold: in time, % | After the restart | Goal | Questions, % of the cold start's | Leaks proven, % |
|---|---|---|---|---|---|
| `hour` | 89.5, 91.6 | 100, 100 | | 0.96, 0.68 (goal: 2% of the bytes) | 100, 100 |
| `day` | 90.4, 87.8 | 100, 100 | 99.9 | 17.4, 17.3 | 100, 100 |
| `every-epoch` | 91.1, 89.8 | 100, 100 | 99.5 | 93.2, 89.8 | 100, 100 |

The cold misses are live questions across oceans: a model's simulation found at most 70.5% in time for a route that must ask one prover live, and 53% for two. The background refresh runs before the measured phase,
so the counts omit its questions. No larger federation was measured, and the routes are the same before and after, with no new link.

The refresh's own gain is from smaller labs on a busy machine, so it is approximate. Without it, with 3,000 networks, 99.72% were in time after a day and 99.14% after every epoch, and 2% of the questions were live:
peerings with one end's token, and leaks. With it, with 2,000 networks, 100% were in time after every epoch, and 2 of 31,404 questions were live.

A throwaway program saved a cache of 124,000 links in a directory of 78,643 ASNs:

| | One table | 100 tables |
|---|---|---|
| File | 7.7 MB; the mirror has 12.2 MB | 769 MB |
| Save, with `fsync` | 78 to 104 ms | 8.5 s |
| The cache's lock is held for | 0.3 ms at a time, at most 4.3 ms | 0.3 ms, at most 1.9 ms |
| Load | 80 to 103 ms | |

## Left to do

[proofs-and-restarts-results](proofs-and-restarts-results.md) has the later count in bytes, the verdicts during a save, and why links do not expire.

- Links are refreshed in the background only after a restart. While a host runs, an unwatched link that needs a live answer waits for its next route.
- A crash in a host's first 10 minutes leaves the previous file, or none.
- No reviewer but the author has attacked the wiring of format 2 or the lookup tokens.
