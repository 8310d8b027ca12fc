# Independent check of the promises

A model that wrote none of the product listed the promises, wrote its own recorder and checker from the manual, and ran them on
separate virtual machines. No person reviewed them. They are about 550 lines of Python and are not in this repository. They share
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

Not checked: G2's odds and timing, G5's two subjects for a route, `disclosure_limit`, credential and key rotation, non-members and
ASPA records, lying members, and real routers. The charges are those that `GET budget` reports.

## Method

13 machines: 3 replicas, 3 relays and 6 hosts with 2 cores each, and the recorder with 6. 4,000 networks with one standby each and
default budgets. `warm_up_seconds` is 12, where deployment.md advises 60 for such machines. For 415 s the recorder sends:

- 5,100 updates a second with tokens, open loop, to all verifiers, failing over as protocol.md says;
- 1,000 watched routes on both hosts of their verifiers;
- policy changes of 24 networks, and reads of each replica every 150 ms;
- guesses at 40 networks and 60 closing changes, each with probes before and after, over HTTP.

The faults are the rows of the table below. A power loss drops unsynced writes, and the replica's marker is deleted after it.
21 errors were planted in each record, one at a time, and the checker reported each under the right promise.

## Results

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

## Findings, none of them fixed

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
