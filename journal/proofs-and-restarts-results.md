# Proofs, restarts and lookup tokens: goals and results

The designs are in [commitment-format-2](commitment-format-2.md) and [warm-restarts](warm-restarts.md), and the time table of the main job with this format is in [time-table-format-2](time-table-format-2.md).
This entry checks each goal on 02572e61, with JDK 17 and default settings. **Idle** means 32 otherwise idle cores of an AMD EPYC, and **busy** 22 such cores at a load of 50 to 150. Each lab ran once, and no verdict was wrong.
The real topology is CAIDA's of 2025-09-01, with 78,643 networks and the lab's simulated tables.

## Format 2

| Goal | Result | Method |
|---|---|---|
| A mean sealed answer of at most 400 bytes on the real topology | **377 to 378**; the worst of 40 tables has 386 | `ProofSizeBenchmark`, seeds 4511 and 4512: 20 tables each that the shape was not derived from |
| The same in a lab | **390.7 bytes a lookup,** with the result's header of 6, frames and TLS | The hosts' `fetched_bytes` over 1,151,217 hits: `bench mass-reset --topology FILE --rate 200000 --json`, busy. The shape came from five tables, and 200 routers reset. Only 32% were in time, on a starved machine |
| Derive, decrypt and check in 1.2 µs with 16 lanes, and 1.7 with 8 | **1.00 ± 0.34 and 0.90 ± 0.28** | `ProofCheckBenchmark`, batches of 64, two forks each, beside a busy machine's load. The noise exceeds the difference between the two |
| Light loads do not get slower | Not measured again | A lone answer took 0.89 to 1.14 times as long as before, and a question at 300,000/s 9% less ([commitment-format-2](commitment-format-2.md#time)) |
| An independent attack on design and code | Two reviews, by models that wrote none of it | [The first](commitment-format-2.md#review) and [the second](testing-record-and-format-2.md#format-2-by-reading), which left one remote case open. Both only read the format's code |
| `bench collusion` passes with the new entries | **No violation** | 12,000 networks, seed 4501, busy. In 12,031 bundles, link tokens found 182,562 answers, lookup tokens 23,953, and wrong or misapplied tokens none |
| A listing causes no commit; `audit` reads both formats; test vectors | In tests | `StateSynchronizerTest`, `ReleaseCompatibilityTestBase` and `FormatVectorsTest`. `audit` also confirmed a small lab's log and evidence |

### `federation shape` on real tables

The real topology's ASNs were listed in a real log. The tables are the first megabyte of three RouteViews dumps, from the test data of the pyasn project, cut at a whole record.

| Input | Ranked ASNs | Mean bytes on the tables of 2025 |
|---|---|---|
| None | 0 | 657 |
| 2008, `TABLE_DUMP`, 139,291 records | 128 | 566 |
| 2014, `TABLE_DUMP_V2`, 9,073 records | 743 | 498 |
| 2015, IPv6, 6,871 records | 974 | 486 |
| The as-rel file of 2025 | 9,344 | 378 |

**No whole, current MRT table was available,** so the 400 bytes are shown only for shapes from simulated tables and from the as-rel file. A partial or old table gives a valid shape with longer proofs.
A truncated dump, random bytes, an empty file, a missing one, a table without enough providers, and each of the two kinds of file in the other's position all got an error that names the cause.

## Restarts

| Goal | Result | Method |
|---|---|---|
| After an hour, under 2% of a cold start's bytes | **0.95%:** 451,769 of 47,641,649 | `bench restart --variant one-node --topology FILE --rate 50000`, busy. A table of 995,413 routes; 625 networks committed while the node was down. 731 of 86,274 questions were asked again |
| Known paths are decided while every relay and every other host is down | **Yes;** a new link gave `unreachable` | A lab of four hosts, with `lab kill`, SIGTERM and `lab restart`; also `HostTest` |
| No answer outlives its epoch or root | In tests | `SavedLinksTest`: a new epoch, a reused epoch, a revocation, another network's file, and every changed or missing byte |
| Mode 0600 | Yes | That lab's `links.bin` |
| Saving 100 tables' links delays no verdict past its deadline | **100% in time; the slowest took 45 ms** | Below |

The bytes are all that the node's connections to relays and replicas received since its process started, with TLS, the mirror and the background refresh. A lab's host of many networks has a fixed cost on top:
two hosts of 1,000 networks each, with two small tables in all, fetched 1.07 of 10.1 MB again. So the goal is checked on a host of one network. The routes are the same before and after; a real hour also brings some new links.

`bench restart --variant save --networks 78643 --hosts 1 --routers 125 --rate 250000 --duration 39`, idle; the virtual cores waited 16 s for real ones. One host held 8,600,000 answers when the save began, which is 100 of the tables above.
It wrote 574 MB in 6.5 s, while the same verifiers got new routes that needed 227,000 questions a second.

| ms | p50 | p99 | p99.9 | Slowest |
|---|---|---|---|---|
| The 31 s before | 2.8 | 13.5 | 35.8 | 93 |
| The 7.8 s with the save | 2.9 | 9.1 | 24.1 | 45 |

That machine was 30% busy. A save takes one core, and was not timed on a saturated host.

### Saved links do not expire, and that stays

The study proposed to forget a link after 30 days without a route. Without that:

- **No verdict changes.** An answer counts only under the current epoch and root.
- **The file is bounded** by the cache, at 655,360 links or about 44 MB. That is five to eight tables' links. At the limit the cache evicts half of them, as in a host that never restarts.
- **An old link costs no budget.** The refresh after a restart asks only with answer tokens, which a prover refuses without a charge once they have expired.
- **The file holds tokens of past routes,** until their networks rotate. The manual had said that it holds what the routers' tables hold, and now says this.

An expiry needs a time of last use. A cached hop is read without a lock or a write, so that would add a shared write to every warm verdict, or a periodic scan of all watched routes. And it would forget the lookup tokens
of backup paths, which are unused for months and then all needed at once.

## Lookup tokens

`bench restart --condition stripped --five-continents --networks 6000 --hosts 10 --rate 30000 --routers 50`, idle, seeds 912 and 913; the virtual cores waited 0.6 and 32 s.

| Variant | Cold, % in time | Its physical limit | After the restart | Goal | Live questions, cold and after | Leaks proven | Exhausted budgets | Routes left out |
|---|---|---|---|---|---|---|---|---|
| `day` | 91.06 | 91.47 | **100%,** p99.9 5 ms | 99.9% | 49,778; 1 | 1,603 of 1,603 | 0 | 0.09% |
| `every-epoch` | 87.28 | 88.18 | **100%,** p99.9 8 ms | 99.5% | 75,364; 532 | 1,547 of 1,547 | 0 | 3.9% |

The physical limit assumes that the verifier asks the right end first, that only a live question's round trip takes time, and that every leak is in time. It was computed by `mass-reset` with the same seeds, which plans the same routes.
So the cold misses are distance, and no faster code would remove them.

**The shares leave out routes that no verifier can decide from what they carry:** those with an unlisted ASN, or with a peering that has lost both tokens. They stay `unknown` by design, unless both ends set `open_peerings`.
Their share depends on which large networks strip communities. Counted as misses, they would make the results 99.91% and 96.2%.

## What is not shown

- A shape from a whole current MRT table, and any figure on real routes with their real tokens.
- The stripped restart with more than 6,000 networks, or with links that are new after it.
- "A day later" is that day's commits, and not a later clock.
