# Testing the last changes of 0.5.0

A model that wrote none of the product ran these tests and made this review. The machine had 32 cores, a load of 40 to 160 from other work, and up to 37% of its time stolen by its hypervisor. So no run here judges speed.

## Why the promise check missed deadlines

At `f5af96fc` and 5,000 updates/s, two or three schedules shared the machine. None broke a safety promise: the default schedule had 2,145,765 results, and `relays` 1,236,519, all of them in time. Four periods failed availability.
Each miss was then listed by time, host, reason and uncited network, beside the changes, the recorder's own stalls and the daemons' logs.

| Period | In time | Misses | Cause |
|---|---|---|---|
| Empty disks | 99.897% | 75 `unreachable` within 90 ms, each after 2 to 36 ms, at three hosts | **A race in the product,** below |
| The third pause | 99.785% | 491 late results within 0.5 s, 32 s into the pause, at the hosts of both running machines | A stall of the machine: the recorder's idle thread lost 138 and 123 ms at that moment |
| After the restart of everything | 99.849% | 573 in the period's first 1.6 s, at nearly all hosts | 24 cold JVMs started beside the other schedules. The first host had synced only 10 s into the 15 s of recovery, and the recorder stalled three times |
| `caches`: an orderly restart | 99.753% | 201 late results, 174 of them within 0.2 s, at the hosts of both other machines | A stall: the recorder lost 109 ms at that moment |

**The race.** A host of AS64503 had restarted a second earlier, and wrote a new epoch. The misses ended when that write was acknowledged. The rest is from reading the code: other members could not reach the writer yet.
A verifier that had the epoch first asked the two healthy hosts, which refused at once so that it would ask the writer, and it had no host left. Since `08e92ec6` it asks one of them again, which then waits for its sync.

A repetition of the default schedule at `f5af96fc` was meant to run alone, but the load reached 160. It broke no safety promise in 2,217,545 results, and failed availability in 8 periods. Its first 8 s had nothing in time, and the recorder stalled for up to 324 ms.
Apart from the period after the restart of everything, no miss of a checked period was `unreachable`.

## What the check lacked

| Subject | Covered by |
|---|---|
| Registers | Concurrent policy changes and reads, blocks, tokens, credentials and the ledger. **New:** an enforcement setting, and the schedule `disks`, in which all hosts lose their disks at once |
| Head reads through lying relays | The schedule `relays` |
| Saved caches | The schedule `caches`: `WarmStartCheck`, and P2 and P4 after an old disk |
| Holds | `HoldCheck`, in both schedules with a log outage |
| Repeated updates | The recorder's own repetitions. The product's client is only in `bench faults` |
| Reports | **New:** `MemberReportCheck` |

The new reads and one change of a setting for each network in 10 s add to the load of every schedule. No limit, time or seed has changed.

**The check of reports found a bug in its first run:** 118 listed accusations had no cause. In one case, AS64506 had dropped its provider AS64503, and its session stated no role. A path from that neighbor was then a proven leak only if its earlier hops proved one, but the accusation read the
verifier's own `not_provider` as a leak by the neighbor. So a network was accused of another's leak, and the report depended on other hops, which the threat model excludes. `657082a7` fixed it.
That run, of `disks` at 1,000 updates/s, has no other violation in 213,726 results.

**The check itself was wrong once.** It required an accusation from each neighbor with a permanent leak, but a network ignores those of a provider that it has dropped. The provider's own report was missing too: two of four customers got none after their budget was spent. Its question has no link token, which probably explains that.

## Are the changed tests as strict?

| Test | Verdict |
|---|---|
| `FaultScenariosTest` | Stricter: a fourth fault under the same assertions |
| `LoadDriverTest` | As strict, and it also moves a watched route. The standby must not serve before the failure, because a repetition may now rightly win there. That an idle, serving standby gets no requests is left to `RepeaterTest` |
| `HeadReadSimulation` | As strict. All earlier syncs were periodic polls, which is the new flag's default, and a new test covers requested syncs |
| `PollIntervalTest` | **Eased, because the product changed:** a loop that was 90% busy now needs 160 ms of idleness before it stops pausing, and needed 83 ms. It is no fault test |
| `StandbyTest`, `ProverTest` | As strict: an exact new refusal, `BEHIND`, for an exact old one |
| `RepeaterTest` | **Narrower, because the product changed.** An overloaded host now reports its load in the test. And a host that refuses everything now counts as cut off, so the test of one that only is overloaded refuses two thirds. A new test has the other case |
| `SendWindowTest` | A session is limited from 20,000 refusals a second, and was from 40,000, so the load that must stay unlimited fell by a third. The floods have more shapes |
| `ClientServiceTest` | As strict about order. It now accepts `DUPLICATE` for a batch that the client has repeated; a commit out of order is still rejected, and the last epoch must be 1,500 |
| `HttpLeakTest` | As strict again. The route is decided from cached answers, so the verifier has never used its tokens. Both cases fail if the API does not attach them |

**The one failure of `FaultScenariosTest` is unexplained.** Its output was not kept. The test passed on 2 shared cores in 128 s, and on one core beside a busy loop in 347 s, where its timeout is 400 s. So that timeout is a possible cause at a load of 220.

## An upgrade of a running federation

Three replicas, a relay, four networks, a standby and two BIRDs ran the archive of 0.4.0. They were upgraded by the manual's steps to the product of `f5af96fc`, whose archive was unpacked over the old one.

- Policies, link tokens, a block, an exemption, a limit, the incident and all profiles were the same afterwards, also after a further restart with one empty disk. BIRD rejected the same leak, without a change or a restart.
- An old member was stale, and its `log status` named the upgrade page.
- Two steps of the manual were wrong: `rm -r` failed without a `rejoin.json`, and nothing said that one host of a network creates the recovery key.

## A hung disk

The reproductions of a failed and of a hung data disk pass on real processes at `8278ae1e`: the host follows a block, both rotations, a policy change and its own removal.

## The new code under faults

| Run | Build | Result |
|---|---|---|
| `bench faults --standbys 1 --networks 1500 --rate 20000 --no-deadlines --no-warm-up --seed 9201` | `5079a5a7` | No violation in 7,587,914 results and 68 faults |
| The default promise schedule at 2,000 updates/s, with the verifier's batched links | `7efce78c` | No safety violation in 949,251 results. Availability failed in 8 periods, at a load of up to 150 |
| BIRD 2 in strict mode, whose routes now return from a second event loop | `7efce78c` | Converged in 8 of 8 rounds, within 3 s |

Each round of the last run made 60,000 random changes to 20,000 prefixes and one to a policy, beside one fault: a paused router, a paused or killed host, route refreshes, or resets of either session. BIRD then had to hold exactly the routes that are no leaks,
each with its own path and MED.

## The earlier reproductions

At `73e97a2e`, 128 of the 143 scripts pass, with the [ported harness](testing-relays-holds-and-failover.md#the-earlier-reproductions); 124 did at `5dbfc3a6`. Five more pass now: strict mode without the log, the full disk, the hung disk,
the failed snapshot write and the refresh of 3,000,000 paths. One is new among the other 15. It loads the tutorial's router configuration, which now includes a file that the script does not write.

| The other 14, as before | Count |
|---|---|
| A known issue: FRR's oversized UPDATE | 1 |
| They assert what the design changed | 3 |
| Their set-up needs what is gone | 9 |
| Python's `copytree` fails on a socket | 1 |
