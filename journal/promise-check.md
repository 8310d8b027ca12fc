# Independent check of the promises

Runs 1 to 3 used a client that was never committed. [From run 4 on](#runs-with-the-committed-client), the client and the checker are in `promises/`.

A model that wrote none of the product listed the promises, wrote its own recorder and checker from the manual, and ran them on
separate virtual machines. No person reviewed them. They are about 800 lines, mostly Python, and are not in this repository. They share
no code with `lab.history`; the log readers use the product's log client, and the verdict rules are the design's executable model.

## Promises

| Source | Promise | What the record must show |
|---|---|---|
| P1 | `valid`, `invalid` and `leak_proven` are proven | The model gives the same from the citations |
| P2 | Every hop is cited; nothing is guessed | Each citation is true in its epoch, and that epoch had been submitted. One epoch for each network, no `bad_proof` |
| P3, log.md | An acknowledged commitment is saved, and readers agree | Reads through each replica are linearizable. One hash for each height; one root and one policy for each epoch |
| P4, verdicts.md | Results reflect changes older than 30 s | No decided result cites an older epoch. Watched routes are compared once a second |
| G1 | No peering without a link token | A querier that never had the token gets no `peer` |
| P5, G3 | A fixed number of charges, then refusals | At most 8 charges, and 4 on each host. Spending never falls. Once both shares are spent, neighbors are refused too |
| G4 | Routes with tokens are decided | No `budget_exceeded` with a token, also at a spent budget |
| G5 | No retry spends again | No subject is listed twice |
| failover.md | No change is lost | Each change adds a new peer and a new customer on a random host; every later read has them |
| failover.md | A block, a lower limit or a rotation takes effect | No answer after the acknowledgement; on a host that is cut off, none after 25 s |
| protocol.md | One result for each request | None is missing on a live connection, and none is unrequested |
| failover.md, relays.md | A lost host, relay or replica costs no verdict | 99.9% of the other routers' updates in 200 ms. The lost host's routers have verdicts within 1 s |
| failover.md | A rolling restart leaves no update undecided | The same, with no undecided result |
| recovery.md, http-api.md (run 3) | A rotated credential opens nothing private, also on an old disk | No policy, token or budget after the command returns; on a host that is cut off, none after 25 s. No verdict but `stale_log` |
| http-api.md (run 3) | The metrics credential opens only `/metrics`, and changes with the router's | No other path is served |
| log.md (run 3) | Every replica holds the whole history | `audit` accepts each data directory, and prints one head |

Not checked: G2's odds and timing, G5's two subjects for a route, `disclosure_limit`, key rotation, non-members and
ASPA records, lying members, and real routers. The charges are those that `GET budget` reports.

## Method of runs 1 and 2

13 machines: 3 replicas, 3 relays and 6 hosts with 2 cores each, and the recorder with 6. 4,000 networks with one standby each and
default budgets. `warm_up_seconds` is 12, where deployment.md advises 60 for such machines. For 415 s the recorder sends:

- 5,100 updates a second with tokens, open loop, to all verifiers, failing over as protocol.md says;
- 1,000 watched routes on both hosts of their verifiers;
- policy changes of 24 networks, and reads of each replica every 150 ms;
- guesses at 40 networks and 60 closing changes, each with probes before and after, over HTTP.

The faults are the rows of the table below. A power loss drops unsynced writes, and the replica's marker is deleted after it.
21 errors were planted in each record, one at a time, and the checker reported each under the right promise.

## Results of runs 1 and 2

Neither run shows a violation of P1 to P5, G1, G3 to G5, a lost change or a refilled budget.

| Run | Commit | Results | Citations | Changes acknowledged, indeterminate | Log reads | Charges | Oldest superseded epoch cited |
|---|---|---|---|---|---|---|---|
| 1 | c7e2bbb | 2,252,058 | 12,660,691 | 2,045, 327 | 6,902 | 220 | 24.0 s |
| 2 | fc7c263 | 2,242,939 | 12,669,916 | 2,038, 348 | 6,891 | 239 | 24.8 s |

The share is of the other routers' updates, decided in 200 ms, from the fault until the next one (10 to 42 s). The gap runs from
the first missed update of the failed host's routers to the last late or undecided result.

| Fault | Share, run 1 | Share, run 2 | Gap, run 1 | Gap, run 2 |
|---|---|---|---|---|
| Power loss of a host, then of a replica | 99.990% | 99.941% | 0.70 s | 0.46 s |
| Power loss of a relay | 99.992% | 99.962% | | |
| One-way partition: a host cannot send | 100% | 100% | 0.95 s | 0.91 s |
| One-way partition: a host cannot receive | 100% | 100% | 0.80 s | 0.91 s |
| One-way partition of a relay and a replica | 99.980% | 99.967% | | |
| Pause of a host | 100% | 100% | 0.73 s | 0.72 s |
| Pause of a relay and of the log's leader | 99.984% | 99.971% | | |
| Power loss and an old disk: a host, then a replica | 99.923% | 99.998% | 0.71 s | 0.75 s |
| The same with empty disks | **99.893%** | 99.954% | **1.14 s** | 0.81 s |
| All hosts cut off from each other for 33 s | 99.967% | 99.953% | | |
| A host cut off from the log and its partners for 35 s | 100% | 100% | 0.10 s | 0.09 s |
| A replica down while another restarts | 100% | 100% | | |
| Power loss of all replicas | 100% | 100% | | |
| Power loss of everything | 50% | 28% | | |
| Restart of a first host, about 35 s after that | **95.4%** | **98.1%** | | |
| Restart of a second host | **94.5%** | 99.979% | | 0.47 s |
| Restarts of two relays in turn | 99.990% | 99.993% | | |
| Restarts of the three replicas in turn | 100% | 100% | | |

Run 1's host restarts had one host missing: the script had not synced the old disk that it copied, so the next power loss destroyed
that host's key file. The host refused to start and named the file. Run 2 syncs the copy; its schedule is the same.

## Findings of runs 1 and 2

- **A rolling restart is not free of undecided results on these machines.** In run 2, the second host's restart left 17 of 121,918
  updates as `timeout`, and the relays' 9 of 122,400. The first restart's row includes 7 s in which hosts were still warming up after the total power loss.
- A host that returns is asked questions before and during its warm-up, although its standby is warm. Run 1's timeouts after the old
  disk fall in that time, and its next host failed before the warm-up had ended. Preferring a warm host is the likely remedy.
  [graceful-restart.md](graceful-restart.md) has the later fix of these two.
- A host that runs many networks stays `serving` while a few of them are behind its partner, so their routers get `no_commitment` for the
  whole partition (68 and 95 updates). By the code, a host of one network stops serving; that was not run.
- In run 1, a host that was cut off from both the log and its partner answered a blocked querier for 10.7 s after the block was
  acknowledged. That is within the documented 25 s. It also served its old policy to `GET policy` over 30 s after a change.
- Before its first sync, a host reports its spending against the whole limit in place of its share. It answers nothing then.
- A result from a verifier that cannot open its own commitment omits the verifier's hop, which protocol.md does not say.

Wrong guesses of the checker: that a new querier has no token (it remembers those of its routes), and that the subjects in
`GET budget` are one host's (the hosts exchange them).

Not measured: a power loss at the peak of a mass reset. That run missed its start time, and the machines had to be returned.

## Review of the changes to fault tests

| Change since 0.1.0 | Judgement | Now |
|---|---|---|
| With standbys, charge limits were summed over all resets | Too weak. Queriers ask the first host, so half of each period stayed unspent and could hide a refill | Each period has its own limit |
| With standbys, a refusal bound no later question | Weaker than needed | Everything must be refused once the whole limit is paid out |
| Subjects of a first refusal counted as paid for | The reason holds, but one flood marked most subjects and emptied the check of all later periods | They excuse only as many charges as earlier periods did not show |
| After an old disk, the bench restored the latest secrets | Needed only while a budget reset raised the security sequence number | Removed |
| With standbys, a one-way partition, a lost log or a clock step excused every route through the host | Weaker than the product | They excuse only that host's routers |
| A failover excuses the routers of every network on the host for 1 s, also where it is the standby | The record does not name a router's host | Kept. The check above names it |
| `HostTest.burstIsHeldBackFromAStalledHostAndStillAnswered` became a test in `EndpointTest` | It checked 2 of 8,193 outcomes, and neither the prover's side nor the routers' results | All outcomes and the prover's side; a burst of 10,000 updates in `HostTest` |
| `burstLargerThanTheWindowIsDecided` sends 1,000 updates, and the window grew from 512 to 8,192 | The name had become false | Renamed. No test requires a burst past the window to be decided |
| The log's tests gained reboots and a marker | Each old case remains, as the reboot variant | Kept |
| `DifferentialTest` gives MEDs to provider routes only | The reason holds; see below | 20 more prefixes, where no two ASes tie and every neighbor has MEDs |

With MEDs on all routes, hopproof and the reference differed on seeds 2 and 3 and agreed on seed 1. Both differences were the known
cycle: an eBGP route with a MED, an iBGP route of the same AS without one, and an eBGP route of another AS. Two networks *without*
hopproof, one of which saw the leaks announced and withdrawn, also differed on seed 4; they agreed on seeds 1 and 2, and on seed 3 in
one of two runs (the other was stopped at a timeout). So BIRD's own choice depends on history there, and no exact comparison is possible.

## Run 3, on dc9b0a1

Another model that wrote none of the product repeated the check after the datagrams, the drain and the changes to credentials. It
changed the method as follows.

- Hosts and relays run as `hopproof node` and `hopproof relay`. A lab's processes do not drain on SIGTERM, so they cannot test a planned restart.
- A restart waits until every host's `/health` has been 200 for 5 s.
- There are 4 relays, and the MTU is 1,500. For 240 of the 622 s, two sites are 30 ms apart with 0.1% loss. Their relays sent about 870,000 datagrams and repaired 766.
- Three credentials are rotated. Two are on the host that then returns with an old disk, and is cut off from the log and its partners for 14 s. One is rotated while the network's other host is cut off.
- Afterwards the log is filled to 12,504 blocks, past the snapshot interval of 8,192. One replica then restarts with an empty disk, and all three are audited.

The record has 3,436,736 results with 19,820,526 citations, 3,302 acknowledged and 336 indeterminate changes, 10,595 log reads and 264 charges. The
oldest superseded epoch cited was 24.8 s old. It shows no violation of P1 to P5, G1 or G3 to G5, no lost change and no refilled budget. The three
histories are valid and have one head. The checker reported each of 23 planted errors.

| Sites | Fault | Share | Gap |
|---|---|---|---|
| 2 | None, from a cold start; all 188 misses are in the first 0.3 s | **99.595%** | |
| 2 | Restarts of three hosts, then of two relays | 99.998 to 100%; **6 timeouts** | None |
| 2 | Power loss of a host, then of a replica | 99.999% | 0.53 s |
| 2 | Power loss of a relay | 99.989% | |
| 2 | One-way partition: a host cannot send; cannot receive | 99.997%; 100% | 0.99 s; 0.92 s |
| 2 | One-way partition of a relay and a replica | 99.992% | |
| 2 | Pause of a host | 99.993% | 0.80 s |
| 2 | Pause of a relay and of the log's leader | 99.973% | |
| 1 | Power loss and an old disk: a host, then a replica | 100% | 0.46 s |
| 1 | The same with empty disks | 100% | 0.45 s |
| 1 | All hosts cut off from each other for 33 s | 99.947% | |
| 1 | A host cut off from the log and its partners for 35 s | 100% | 0.13 s |
| 1 | A replica down while another restarts; power loss of all replicas | 100% | |
| 1 | Power loss of everything, over 45 s | 54% | |
| 1 | Restarts of three hosts, two relays and three replicas | 100% | None |

A separate `deploy bench mass-reset` at 12,000 updates a second lost a host's power 3 s into a phase of 10 s. The other routers got 100% of 100,130
updates in time. The 99.9th percentile was 77 ms, against 84 and 61 ms in two phases without a fault, and the hosts were about 60% busy. The
lost host's routers were not measured, since their load generator ran on it.

### Findings, none of them fixed in the code

- **One check failed.** The host with the old disk accepted the rotated operator credential for `verify` for 4 s after its first log sync, in 5 probes.
  All got `no_commitment`, and the policy, tokens and budget were refused throughout. By the code, `Prover.authenticate` learns that the store is outdated only
  at the committer's first round, and an observer path, which needs no own commitment, would be decided in that time. Refusing the credential once the
  log's sequence number is ahead of the store would close the window.
- `rotate credential` returns before the standbys have synced. In a trial on one machine, a healthy standby accepted the old credential 98 ms after the command
  returned, and refused it at 255 ms. The checker first reported that as a violation; it now lists a standby's first 5 s apart, and recovery.md states that limit.
  Run 3 had no such case on a healthy standby.
- The host that was cut off served the rotated credential for 16.0 s, and answered for 17.4 s after a lowered limit. Both are within the documented 25 s.
- The 6 timeouts of the restarts in two sites came in three groups, 7 to 24 s after a stop and near the time at which that process returned. The record does not show
  whether the return or a packet loss caused them.
- Hosts that are cut off from each other still give `no_commitment` for the few networks that are behind (108 updates).
- A stop with a change in flight logs a `RejectedExecutionException` as an error.
- The limit of 10 subjects lets one client's forged routes spend its network's 4 charges at 22% of the hosts that it targets; with 8 it was 11%. G5, which is about one route, holds.

### Review by reading, a04d8c6 to dc9b0a1

| Subject | Judgement |
|---|---|
| Datagram keys and nonces | One random key for each direction of each link, sent inside TLS. Only a link's first keys are used, so no nonce repeats |
| Replay, reflection, amplification | Each number is accepted once, the two directions have different keys, and nothing unauthenticated is answered. The socket is connected to the TLS peer's address |
| A malicious listed relay | Its datagrams pass the same source checks as its TLS frames, and may hold only messages. False acknowledgements change only the window towards itself |
| Datagram memory | 128 received datagrams for each link, and 64 links for each relay. Frames that wait for encoding and the socket's buffers are bounded for each link, but outside the relay's queue budget |
| Lossy UDP | A path that loses many datagrams but still acknowledges keeps a window of 4, so it keeps losing some messages although TCP might not. Not tested |
| Batched answers, admission | A subject's stored entry is still read only for a token or a provider, so G2's single code path is unchanged. Admission decides only between waiting and refusing |
| Metrics credential, reads from a standby | No finding. A change never moves to a standby by itself |
| `HistoryFetcher` | It syncs the blocks before the snapshot is accepted. A silent source blocks the follower's Raft thread for two request timeouts of 1.5 to 6 s each |
| Changes to existing tests | None was eased. `ProvenLeakTest` expects one session end in place of the last leak's end, and a new test in `LeakTrackerTest` covers that event. `LinkTokenTest` allows 4 ordinary subjects where it allowed 8 |

No test calls `NodeDaemon.drainAndClose` directly; run 3 exercised it. Not checked in run 3: a snapshot sent to a running follower, burst loss, and `bench faults`.

**After run 3.** The credential of an old disk was refused only from the committer's first round, which follows the rebuilding of the trees.
It is now refused right after the first sync (`oldDiskRefusesItsCredentialsFromTheFirstSyncOn`). The recorded check was not repeated for that change.

## Runs with the committed client

A third model that wrote none of the product wrote `promises/` from the manual and the OpenAPI file. No person reviewed it.
[Fault testing](../docs/developer/fault-testing.md#the-independent-check) lists the promises and what a history must show.

| Choice | Reason |
|---|---|
| `init`, `standby add` and `node`, with one network in a process, in place of `lab` or `deploy` | It is production's layout, which runs 1 to 3 lacked. Profiles are documented and a lab's credentials are not. Either release can start any process |
| Each change adds a peer and a customer of its own | A read then names the changes that it reflects, so checking the order needs no search |
| A quarter of the updates ask for proofs | With 8 networks every other update hits the cache. The client hashes each proof to its root, and compares that with `federation show` |
| Hosts without the optimizing compiler and the warm-up | Nine share a machine. So these runs say nothing about speed |

`HistoryTest` adds 29 defects to a correct history, one at a time, and expects exactly the right promises. The checker's one wrong guess: it
demanded both ends' answers for the hop to the verifier, which rule 4 takes from the verifier's commitment alone.

### On one machine

`promises/run-local`, 1,000 updates a second for 270 s, on 32 cores that other builds shared. Each run has about 295,000 results and 740 to 830 acknowledged changes.

| Commit | Faults | Safety violations | Availability |
|---|---|---|---|
| 1a9119f | Scheduled | 0 | **Failed** in the last period: 260 of 66,543 late, at a load average of 84 |
| 1a9119f with 0.2.0 | Scheduled | 121 changes not atomic and 1 stale read, all on a host of 0.2.0 | 100% |
| 066155f | Seed 7 | 0 | 100% afterwards |
| 0065a69 | Seed 2718 | 0 | 100% afterwards |
| 4c5fd6b with 0.2.0 | Scheduled | 99 changes not atomic, all sent to a host of 0.2.0 | 100% |

### Run 4, on cbcb386

Eight virtual machines: four for hosts (6 cores), three for a replica and a relay each (3 cores), and the recorder (8 cores). Two federations ran
side by side under the same faults, each with 2,000 updates a second for 625 s. Release 0.2.0 created the mixed one, and ran two host machines and one
replica and relay until their restarts. A power loss drops unsynced writes. The old disks, a relay's bundles included, were 270 s old.

| Federation | Results | Proofs | Changes, acknowledged | Log reads | Safety violations |
|---|---|---|---|---|---|
| 0.3.0 | 1,288,429 | 1,421,750 | 2,560, 1,786 | 481 | 0 |
| Mixed | 1,288,822 | 1,395,870 | 2,579, 1,656 | 477 | 319 changes not atomic, 1 not fenced and 3 stale reads, all on a host of 0.2.0 |

The share is of the updates to the other machines, decided in 200 ms, from the fault until 15 s after its end. Bold fails the check.

| Fault | 0.3.0 | Mixed |
|---|---|---|
| Power loss of a host machine and a log machine | **99.685%** | **99.843%** |
| Hosts cut off from the log, the relays and their partners for 35 s | 99.938% | 100% |
| A host machine and a log machine cannot send; cannot receive | 100%; 100% | 99.965%; 99.950% |
| All host machines cut off from each other for 33 s | 99.910% | 99.949% |
| Pause of a host machine and a log machine for 35 s | 100% | 99.994% |
| Power loss of both with old disks; with empty disks | 100%; 100% | 99.987%; 99.974% |
| Hosts cut off for 10 s, then a power loss | 100% | **99.768%** |
| 300 ms of delay and 10% loss on a log machine (no promise) | 99.856% | 96.015% |
| Power loss of all replicas and relays (no promise) | 77.0% | 76.9% |
| The next 9 s | **95.597%** | 100% |
| The 18 s after the recovery from a power loss of everything | 100% | 99.989% |
| Restart of a host machine and a log machine; of another host machine | 100%; **99.783%** | 99.931%; **99.628%** |
| Two halves for 30 s (no promise) | 99.816% | 85.7% |
| The last three periods without a fault, of 9, 9 and 52 s | **98.9%, 94.9%, 98.5%** | **98.9%, 99.8%, 99.4%** |

- **Late results** caused 11 of the 12 failed periods. Most came in bursts of 0.2 to 0.5 s on nearly all hosts of one federation at once, and at other times in the other.
  That points to the recorder, whose machine was 79% busy with the JVMs that read the log, and whose threads compressed under one lock. It now has
  a writer thread, runs those JVMs at the lowest priority, and reports its own stalls. No limit changed.
- **After a power loss of all replicas** the log first served 11.5 s after the restart, in the fourth election, and some hosts gave `stale_log` for over 15 s. Single
  replicas logged nothing for 3 to 5 s while the hosts reconnected. The cause is unproven. The replicas and relays lacked the optimizing compiler, and now have the shipped options.
- **An acknowledged `sealing enable` is lost** once a host of 0.2.0 commits, where the manual said that such a host suspends sealing. So the mixed federation never sealed.
  This was seen in `status` and reproduced by hand; the checker does not cover it. The recorder now enables sealing after the upgrade.
- Release 0.2.0 applies a change's customers before its commitment, and keeps them when a takeover voids that. The changelog now warns of it.
- Hosts that are cut off from each other still give `no_commitment` for a moment after the partner's change: 87 of 96,600 updates.
- Relays do not sync their bundle files. A power loss left the recent ones empty, and they were fetched again.

### Run 5, on 2d6c93d

The machine sizes, faults and limits are those of run 4. The recorder is the changed one, and replicas and relays have the shipped JVM options.

| Federation | Results | Changes, acknowledged | Safety violations | Failed periods of 31 |
|---|---|---|---|---|
| 0.3.0 | 1,289,886 | 2,515, 1,774 | 0 | 1: 56.7% in the 9 s after the recovery time of a power loss of all replicas and relays |
| Mixed | 1,287,234 | 2,543, 1,665 | 305 changes not atomic, 1 not fenced, 30 stale reads | 1: 99.874% while two machines of 0.2.0 could not receive |

- With 0.3.0, nine of the 11 tolerated faults had 100%. One restart had 1 timeout in 30,309 updates, and the hosts cut off from each other had 99.948%.
- The bursts of late results are gone, which supports the recorder as their cause.
- **The log's slow restart is not fixed, and the compiler was not its cause.** The replicas had recovered 6 s after the restart, but the log served only after 19 s. Each new
  leader went silent for 3 to 6 s and was replaced, up to term 9. The mixed federation's log, on the same machines, caused no `stale_log` in either run.
  A guess, untested: work for the reconnecting clients blocks the leader's Raft thread. It was wrong; [log-replay.md](log-replay.md) has the cause and the later fix.
- Every change that was not atomic or not fenced went to a host of 0.2.0. So did the six stale reads that the report prints; the other 24 were not inspected.
  One lacked a change of 32 s before, on a host of 0.2.0 that had been cut off from the log.
- The mixed federation sealed after its upgrade.

Not checked in runs 4 and 5: rotations, blocks, lowered limits, G2, G5, lying members, non-members on routes, real routers, and a disk lost while it has the only copy of a change.

### Review of the committed client

A fourth model, which wrote none of `promises/`, read the checker and the recorder.

| Subject | Judgement | Now |
|---|---|---|
| The last hop needs only the verifier's answer | Sound: that answer selects the procedure, and the neighbor's cannot change the verdict. The manual did not say so, and no test removed that answer | Both do |
| The recorder's writer thread and stalls | As strict. Times are taken before the queue, latency runs from the scheduled time, and a stall excuses nothing | Tested |
| Log reads at the lowest priority | Weaker. A read's interval includes a JVM's start, about 3 s in run 4, so a replica that is stale for less passes | Left. `RandomFaultsTest` reads in its own process |
| `sealing enable` only when all hosts report it as disabled | Right for upgrades. Nothing checks that sealed answers were in use | Left |
| Whether each check can fail | 9 of the 36 conditions failed in no test | Each does |
| A history without proofs, a spent budget or an answered guess at a peering | It passed P3, P5 and G1 without testing them | It fails as `COVERAGE` |
| `unknown` on a path with a dropped link | It counted as decided even if its citations proved a leak | Only if they prove each hop, and neither verdict |

Updates to a failed machine are exempt, so this client does not check the 1 s in which its routers get verdicts again.

The stricter checker found no violation in two runs of `promises/run-local` on 7ed8e57, each with about 295,000 results: the scheduled faults, whose worst tolerated period had 99.977%, and seed 4111.
The reviewer also wrote that commit's fixes of the log's replay and the relay's fill, so these runs are not independent of them.

### Run 6, on 71b163ed

A fifth model, which wrote neither the product nor `promises/`, ran the stricter checker once. Eight virtual machines: four for hosts and three for a replica
and a relay, with 3 cores each, and the recorder with 5. One federation of 0.3.0 took 1,250 updates a second for 640 s. That rate was fixed beforehand, as 2,000 scaled
from 41 cores to 26. Run 5 had a second federation beside it, so this load is lighter. The 15 faults were rebuilt from run 4's table, and no limit changed.
Near the end the median machine was 25% busy, and the recorder's 71%. Speeds vary between such machines.

**No violation** in 829,143 results, 922,560 proofs, 631 log reads and 2,692 changes, of which 1,942 were acknowledged. Two networks spent all 8 charges.
Each relay ended with 8 bundles. All 16 periods without a fault had 100%, also the one that failed in runs 4 and 5.

| Fault | Share | Misses |
|---|---|---|
| Power loss; hosts cut off; both one-way partitions; old disks and bundles; cut off, then power loss; both restarts | 100% | |
| All host machines cut off from each other for 33 s | 99.943% | 35 `no_commitment` |
| Pause of a host machine and a log machine for 35 s | 99.991% | 4 `timeout`, 1 `unreachable` |
| Power loss of both with empty disks | 99.995% | 1 `timeout` |
| 300 ms of delay and 10% loss on a log machine (no promise) | 99.522% | 155 `timeout` |
| Power loss of all replicas and relays for 18 s (no promise) | 83.2% | 7,118 `unreachable`, 133 `timeout` |
| Power loss of everything (no promise) | Not measured | |
| Two halves for 30 s (no promise) | 99.959% | 13 `unreachable` |

**The mixed run failed, and was not repeated.** It was `promises/run-local` with 0.2.0 on one host machine and one log machine. Its 296,552 results have no wrong verdict, lost change or exceeded budget.

- **One stale read on a host of 0.3.0** ([fixed later](read-barrier.md)). About 0.15 s after a pause of 35 s, `GET policy` returned epoch 21. Epoch 22 had been acknowledged, as not replicated,
  30.7 s before the request, and the log was at 40. The next read, 0.2 s later, returned 40. The manual says that a host answers nothing that it lacks.
- 94 changes were not atomic. All were sent to a host of 0.2.0, as in the earlier runs.
- 8 periods failed the availability check, the worst with 56%. Other work took the machine's load average to 113 on 32 cores, which is the likely cause but is unproven.
  So the availability of a mixed federation is not shown for this commit.

Two rehearsals on eae3cef0, with all processes on 6 cores and no faults, served to size the machines. The first failed to enroll before the log had a leader. The second, of 45 s, had 86% in time and spent no budget.

Promised, but not checked by this client: G2, G3's expectation, G5, a failover in 1 s, a rolling restart without any undecided update at the restarted host, the 25 s limits
(it allows 30 s), verdicts from sealed answers while all hosts of a network are down, rotations, blocks, and the design's floods, hub changes and coalitions at scale.

### Review of the tests that changed since 6cfa4181

| Test | Judgement |
|---|---|
| `LookupOverloadTest`, the longer route | **Eased** from 60 to 70 ms because 60 failed. On 3e015ca5, of 10,000 lookups a second, 6,115 are answered at 35 ms, 2,808 at 50 and 2,493 at 60, and as few 120 s later. At 30 and 65 ms all are |
| `RandomTrafficTest`, 36 s to recover | Looser than P4, and needless: 300 seeds pass with 29.8 s |
| `RandomTrafficTest`, 186 ms | Sound. The promise is 200 ms |
| `SealedAnswerTest`, 800 verifiers for 1,500 | It still fails if lookups stay counted or are never counted. A small session's guarantee now ends at 1.5 windows. The new test's bound of 4 windows is loose |
| `AnswerCacheTest` | Fewer bytes for each link, but 98,000 links are no longer limited to 12 MiB |
| `PathStoreTest` for `WatchedPathsTest` | Half the seeds, and no assertion that a repeated path gets the same id |
| `BmpSessionTest`, mutations | Skips terminations and messages under 6 bytes |
| `BgpSessionTest`, flow control | Reading stops 16 batches later. The verifier's window is asserted, and the memory bound is stricter |
| `UpdateParserTest` | One test was removed with its class |
| All others | As strict or stricter |

[What became of the eased tests](bug-eased-tests.md).

## More promises, and 16 times the load

A sixth model, which wrote no product code, extended the client and the checker. Each new condition has a test with a planted violation.

| Promise | The client | The checker reports |
|---|---|---|
| G2 | Gives each network 201 hidden customers, and names one in half of its guesses | An answer from a spent budget. An outcome or latency class over 4/3 times as frequent for neighbors, or charges for over a quarter of the wrong guesses, at a significance of 1e-5 |
| G5 | Repeats paths that put a network next to 16 subjects | A third subject, a charge for a subject that the host knew as paid, or spending that falls |
| Blocks, token rotations | Revokes a querier's access for 40 s, again and again, and probes every 50 ms | An answer after the acknowledgement; in a fault, 25 s after it |
| A lowered limit | Sets one `guess_limit` to 0 | Any answered guess |
| Credential rotations | Keeps using the first router credential | Private data or a verdict after the command; on a standby 5 s after it, in a fault 25 s |
| Key rotations | Reads the key from the log | A replaced key, or a peering that is unproven 40 s after the command |
| Failover | Leaves a host that is silent for 600 ms | Over 1 s from the host's first miss to its last |
| Policy reads | Reads continuously from a host that returns | Any acknowledged change that is missing, except customers with `unreachable_hosts` |

About 1,700 guesses with latencies in milliseconds find only a gross breach of G2; `bench collusion` measures it. Still not checked: the operator's credential, G3's expectation,
`disclosure_limit`, sealed answers while all hosts of a network are down, lying members and real routers.

The recorder now stores a repeated result as three numbers, and has a writer thread for each host. It also called `Thread.sleep(0)` when it was behind, which yields the CPU, and on
busy cores fell 26 s behind. Once compiled, it keeps up with 20,000 updates a second on one core. On a virtual machine of 8 cores, with the JVMs that read the log, that rate took 77%.

### Rehearsals on 72a28ff1

All processes shared 4 cores, at 250 or 500 updates a second, so each failed the availability and failover checks.

| Rehearsal | Outcome |
|---|---|
| 1 | Enrollment timed out while 24 JVMs started. The hosts now start after it |
| 2 | The checker crashed on an unrequested result. Its first rule for G5 was wrong, because hosts share their lists of subjects |
| 3 | A restarted host showed its budget as `exhausted` for 2 to 3 s. The checker ignored such reads until a0bc193e fixed that |
| 4 | Four readers for each host. As in 2 and 3, three pauses of 35 s **did not find run 6's stale read** |
| 5 | **Found it**: a read lacked a change of 33 s before. The fault needs a change in progress, so each pause now starts with one. The read also uses a connection from before the pause |

Three runs of 60 s on the same cores sized the recorder. In one, hosts with the shipped options did not start within 60 s. The other two were overloaded, and the last was on 54ec3022.

### Run 7, on a0bc193e

Twelve virtual machines of 8 cores: eight for hosts, three for a replica and a relay each, and the recorder. Processes had the shipped JVM options and warm-up, and 2 threads.
One federation of 0.3.0 took 20,000 updates a second for 508 s. Near the end the median machine was 23% busy. Speeds vary between such machines.
For lack of time, three of run 6's faults were left out beforehand: delay and loss, two halves, and a partition followed by a power loss. Mixed releases ran only on one machine.

**The check failed.** It found no safety violation in 10,502,691 results, 11,705,473 proofs, 484 log reads and 2,029 changes, of which 1,451 were acknowledged.
It tested 11 blocks and 11 token, 5 credential and 3 key rotations. 188 guesses at neighbors and 178 others were answered, and 42 of those were charged.

Unless stated, a fault hits two host machines and a log machine. The periods without a fault had at least 99.995%.

| Fault | Share | Failover, ms | Misses of the returned hosts |
|---|---|---|---|
| Power loss | 100% | 611 | 5,804 |
| Two host machines cut off for 35 s | 100% | 817 | 0 |
| Cannot send | 100% | 612 | 0 |
| Cannot receive | **99.656%** | 925 | 0 |
| Each network's hosts cut off from each other for 33 s | 99.965% | | |
| Three pauses of 35 s | 100%, 100%, 99.997% | 630, 616, 610 | 373, 166, 19 |
| Power loss with old disks and bundles; with empty disks | 100%; 100% | 645; 655 | 653; 4,156 |
| Restart on old disks; restart of two host machines | 100%; 100% | 18; 72 | 1,940; 908 |
| Power loss of all replicas and relays; of everything (no promise) | 82.6%; not measured | | |

- **One network was unreachable for 1.4 s**, which led to 5ec141a4. Its committer stopped receiving just after it had appended an epoch. A verifier without answers of that epoch missed 1,328 updates,
  and three other hosts 74. The misses ended about when the network's other hosts first cited the epoch. That they lacked the committer's request to sync is inferred: a later power loss erased the logs.
- **The load ended 12 s after the last fault**, where the checker demands 15, because the schedule slipped by 18 s. That is an error of the run. The final changes, reads and watched routes passed.
- **A restarted host reports that it is serving before it can keep up, not fixed.** It missed up to 2,749 of its routers' updates in 3 s. A resumed one gave `no_commitment` for 0.25 s.
  The checker only counts these: this client returns to a host at once, while protocol.md tells a router to stay where it is.

### On one machine, at 5,000 updates a second

`promises/run-local` on 14 cores of a virtual machine. Steal is the number of those cores that its host withheld, on average. Each scheduled run has about 2,062,000 results.

| Commit | Run | Steal | Safety violations | Availability |
|---|---|---|---|---|
| c6f090c9 | Scheduled | 0.4 early; not measured at the end | 0 | **Failed** in the last period, with 99.154%: late results on all hosts at once, while the recorder stalled too |
| c6f090c9 | With 0.2.0 | 7 | 103 changes not atomic and 1 stale read, all on a host of 0.2.0 | **Failed** in 10 periods, the worst with 97.7% |
| a0bc193e | Scheduled | 4.5 | **1 change not fenced** | At least 99.971% |
| a0bc193e | With 0.2.0 | 1.3 | 98 changes not atomic, all sent to a host of 0.2.0 | At least 99.997% |
| a0bc193e | Seed 5309 | 2.2 | 0 | 100% afterwards |

The change that was not fenced named only a customer. A standby forwarded it as the committer was paused, and responded with 503. It appeared when the committer resumed, 31 s after
a later change was acknowledged. failover.md states this exception, but the design has none, so the checker does not excuse it.
Five of the non-atomic changes fell between a host's last version read and its stop for the upgrade, so the report names both releases for them.

### Run 8, on 5ec141a4

This commit lets a standby answer a new epoch without the log. The machines, rate, checker and limits are those of run 7. The three omitted faults are back, and the load lasted 645 s.

**No violation** in 13,250,205 results, 14,955,540 proofs, 642 log reads and 2,554 changes, of which 1,899 were acknowledged. It tested 14 blocks and 14 token, 5 credential and 3 key rotations.
173 guesses at neighbors and 190 others were answered, and 41 of those were charged. The periods without a fault had at least 99.991%.

| Fault | Share | Failover, ms | Misses of the returned hosts |
|---|---|---|---|
| Power loss | 100% | 609 | 2,132 |
| Two host machines cut off for 35 s; for 10 s before a power loss | 100%; 100% | 809; 876 | 0; 73 |
| Cannot send; cannot receive | 100%; 100% | 609; 949 | 0; 0 |
| Each network's hosts cut off from each other for 33 s | 99.968% | | |
| Three pauses of 35 s | 100% each | 609, 621, 619 | 73, 52, 75 |
| Power loss with old disks and bundles; with empty disks | 99.999%; 100% | 620; 627 | 65; 3,270 |
| Restart on old disks; restart of two host machines | 100%; 99.999% | 6; 15 | 3,735; 105 |
| Delay and loss; two halves (no promise) | 100%; 99.162% | | |
| Power loss of all replicas and relays; of everything (no promise) | 81.3%; not measured | | |

**This run does not show that the fix works.** The partition that failed in run 7 began just before a round of changes, and not during one. `VoidedTreeTest` covers the fix.
The runs on one machine were not repeated, so this commit's new field in a question has not run beside 0.2.0 in this check.

### Review of the tests that changed since 72a28ff1

| Test | Judgement |
|---|---|
| Graceful restart with FRR | **Narrower.** One end of each iBGP session is passive until a restart, which avoids a connection collision that defers FRR's selection for 360 s. The shipped configuration has no such line. routers.md gives the 360 s, but not this remedy |
| `plain-frr.conf` | Sound. The reference gets the shipped `no bgp suppress-duplicates` |
| `SharedVectorsTest` | It was **eased** to repeat any unexpected Unknown. Since this review it repeats only one that took the whole time limit, which is sound |
| `StandbyTest`, the share after a restart | It was replaced by a test without a restart, and restored after this review |
| `VoidedTreeTest` | The former committer must still be asked and must not answer, now in a step of its own. Nothing asserts any more that a verifier moved from it to the other host |
| `WarmUpTest` | Eased from 1,000 to 256 questions on fewer than 4 cores, where the federation is a quarter the size; 1,024 otherwise. Not a fault test |
| `RecoveryTest`, replacing a replica | As strict. Only the way to elect the new replica changed |
| `LookupOverloadTest` | Stricter: ten round trips, including the 60 ms that had been dropped |
| `NodeFaultTest` | Moved unchanged from `EnforcementTest` |
| All others | As strict or stricter |

## Beside 0.2.0, once questions name the root

`promises/run-local` on 3817544, beside a build, on a virtual machine with heavy steal time. **It failed**, with no wrong verdict or privacy violation in 2,064,796 results.

- 110 changes were not atomic. 106 were sent to a host of 0.2.0, and 4 to one around its upgrade. One read at a host of 0.2.0 violated the order of changes.
- Seven periods were under 99.9%. The worst, with 97.0%, followed the restart of everything. The overload is the likely cause, but that is not shown.
- No update was `unreachable` while hosts of 0.2.0 ran.

## The fixes of 0.4.0

Models that wrote none of the product checked them on one shared machine. The independent client of `promises/` has not run on this code.

| Check | Commit | Result |
|---|---|---|
| 200 reproductions of bugs, on real processes | 1e2caa1a | 182 passed. Four of the others passed after later fixes, and 14 show known issues |
| A recorded history with its own checker: 34 faults, 629 acknowledged changes, 82,051 results | 10edc0c0 | No violation |
| The same with partial partitions: 49 faults, 1,154 acknowledged changes, 91,882 results | 2f1903e8 | No violation |

## Runs on the fixes of 0.4.0

Before them, the check last ran on `5ec141a4`, a build before the fixes of 0.4.0, and found no violation: 12 virtual machines of 8 cores, 20,000 updates a second,
13,250,205 results, 1,899 acknowledged changes and 17 faults. Each tolerated fault left at least 99.96% of the other machines' updates decided in time, and failover took
at most 949 ms. Beside 0.2.0, on one overloaded machine, that build **failed** on changes and a read at 0.2.0 hosts, and on availability.

Then `promises/run-local` ran three times, on one machine of 32 cores that other work kept at a load average of 25 to 70. None had a violation.

| Build | Updates a second | Results | Acknowledged changes | Longest failover |
|---|---|---|---|---|
| 1b5a8ba4 | 2,000 | 850,720 | 1,019 of 1,528 | 596 ms |
| daeef1a3 | 5,000 | 2,065,715 | 922 of 1,441 | 602 ms |
| daeef1a3, two machines upgraded from 0.3.0 | 5,000 | 2,066,290 | 988 of 1,543 | 599 ms |

In the first run one key rotation [never finished](bug-rotation-restarted-by-takeovers.md), which the checker does not count as a violation.

A later run at 46cd1ef7, with two machines upgraded from 0.3.0, **failed on availability** and on nothing else. Three periods had 81.4%, 99.4% and 99.85% in time.
The machine's load average was 40 to 106, and the recorder itself stalled for 157 to 337 ms in those periods. That is the likely cause.

The same run at 84b2694c had the machine to itself: 2,063,887 results, 1,338 acknowledged changes of 1,595, 100% in time in every period with a tolerated fault or none, and failover within 598 ms.
It **failed** on one violation: a [change that had failed at a host of 0.3.0](bug-failed-change-returns-beside-older-host.md) took effect late.

### Beside 0.2.0

Three runs at 5,000 updates a second upgraded two machines from 0.2.0, on the same shared machine. Each had about 2,066,000 results, with no wrong verdict, stale read, lost change or privacy violation.
**Each failed**, on changes that were not atomic.

| Build | Load average on 32 cores | Changes not atomic | Of those, first read at 0.4.0 | Periods under 99.9% in time |
|---|---|---|---|---|
| a49c5a72 | 17 to 172 | 109 | 48 | One with 99.430%, after the restart of everything, when no process of 0.2.0 ran. The recorder itself stalled for 145 ms |
| cee5a7c5 | 51 to 185 | 96 | 40 | One with 99.793%, in the first fault. The recorder stalled for 123 ms |
| 2c2f8787 | 33 to 190 | 109 | 47 | None; at least 99.957% |

Every such change was sent to a host of 0.2.0, and none to one of 0.4.0. That release saves a change's customers at once, and replicates them in the same form as an acknowledged change of customers alone.
An upgraded partner therefore shows them too: withholding them would lose acknowledged changes. The remedy is an upgrade step, to send policy changes to an upgraded host.

No period failed twice, and the earlier 56% did not recur. Overload is the likely cause of the two failures.

A fourth run, at c133f3f0, had a quieter machine: a load average of 4 to 34, most of it the run's own. Every period with a tolerated fault or none had 100% in time, and failover took at most 605 ms.
It **failed** as before, on 96 changes that were not atomic: 95 were sent to a host of 0.2.0, and one to a host around its upgrade. 42 were first read at 0.4.0.

## The reproductions

Of the 143 reproductions that models wrote for 72a28ff1, 138 passed at be1ae01f, and 142 at each of fe8b8a81, cd0233c6 and 257e2a21. The one that fails shows a known issue: FRR keeps a leak in an oversized UPDATE.
Two pass only because the node now leaves those prefixes alone and alerts: `bgp suppress-fib-pending`, and an `as-set` aggregate without its route map.

## A recorded history with another checker

A model that wrote none of the product recorded 5 networks on 10 hosts under single and overlapping faults, a power loss and a forced recovery, and checked the record with its own checker.
That checker detects 17 of 17 planted errors.

| Build | Updates | Acknowledged changes | Faults | Violations |
|---|---|---|---|---|
| 0.3.0 | 93,364 | 393 | 64 | 447 |
| 863cd0c4, four runs | 311,055 | 1,440 | 250 | 4, all of [one bug](bug-pending-repetition-shows-half-change.md) |
| 257e2a21 | 73,596 | 322 | 60 | 0 |

It does not judge availability. In the last run, at a load average of about 50, the phases with faults had at least 99.76% in time, and the phase that stops and restores a network's only host 92.6%.
