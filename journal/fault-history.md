# The recorded history and its checker

**Problem.** The promises must hold for 100,000,000 verdicts under faults, judged by a command that sees only what clients saw.

**Record.** Only the last option was built.

| Option | Outcome |
|---|---|
| JSON Lines | Several hundred bytes a result, so tens of gigabytes |
| Check during the run, and keep a sample | No separate check, and the checker's CPU delays the load |
| Binary; each distinct update once; a flag for a result that repeats the last one of its update | 178 MB for 22,066,032 results. The oracle runs only on changed results; a repeat needs only its time compared for P4. The check takes 20 s |

**Timed-out commits.** A general linearizability search is not needed, because epochs give the order. An acknowledged epoch has
one policy. Any other has the set of unacknowledged attempts, and each citation narrows that set.

**P4 uses the send time** of the update, the earliest time at which the verdict can have been issued. The time of receipt
would blame a paused host for a result that was fresh when it was written to the socket.

**The progress limit** is the headline's: 99.9% within 200 ms, for each step and again for the 2 s after its recovery limit. It was
fixed before the first run. One share over the whole run would let a slow recovery pass among millions of good verdicts.

**The lying prover** is a second server with the killed host's key and seeds. Flipping bytes in the verifier's pipeline would have
been shorter, but cannot produce a consistent opening of another tree.

## What the runs found

None found a violation of P1 to P5 in the product.

| Run | Outcome |
|---|---|
| Seeds 102 to 107 and 109 to 115, on separate 8-core machines | No violation and no miss: docs/developer/fault-testing.md |
| Seed 101, the same | Failed: a restarted host could not bind its port. The lab chose ports from 16384 to 32767 and assumed that ephemeral ports start at 32768. That machine's log shows outbound connections from ports 21552 and 24932, so one probably held the port. `PortBlock` now reads the kernel's range. With that fix the seed passes (53 faults, 19,179,278 results), but on a machine whose range starts at 32768, so only `PortBlockTest` covers the lower range |
| Seed 1, 30,000/s, on a shared 32-core machine with a load average near 55 | Failed on progress: 3,192 of 622,390 required updates were decided late in one step. The cause was not isolated; no run on a quiet machine had a late verdict |
| Seed 5, 5 replicas, loaded machine | Passed: 103 faults, 22,066,032 results |
| Seed 6, `--no-warm-up`, loaded machine | Failed on progress before the first fault: 332 of 201,030 missed, 329 of them in one second at the start, on cold JVMs. Every restarted host met the 5 s limit with no miss |
| Seed 7, 300 networks, 8 rounds of crashes, lost disks, pauses, partitions and log outages, `--no-deadlines` | Passed: 112 faults, 1,110 indeterminate commits |

Seed 6 matters because a host reports ready only after 17 to 24 s of warm-up, which gives the recovery limit that much slack in
the default run. Under overlapping faults of a replica minority, no commit was acknowledged for up to 6.5 s (seed 5). No promise
bounds that.

## Full-size runs of release 0.1.0

That release had no relays or standbys.
`./hopproof bench faults --seed S --log-replicas R`, each seed alone on a virtual machine with 8 cores and 32 GiB.
Results include Unknown and refused ones. Required updates are those that needed no failed host.

| Replicas | Seeds | Faults | Results checked | Decided | Acknowledged commits | Indeterminate commits | Required updates | Of those, missed | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 102 to 107 | 310 | 122,623,523 | 102,545,498 | 13,802 | 1,564 | 45,919,197 | 0 | 0 |
| 5 | 109 to 115 | 793 | 151,770,130 | 129,319,578 | 15,526 | 2,529 | 57,393,853 | 0 | 0 |

Those runs precede the last tuning of the verifier. On the release itself, with `--rounds 2`, seeds 210 and 211 with 3 replicas
(254 faults, 81,841,671 results) and seed 212 with 5 (196 faults, 40,662,077 results) show no violation either.

**Power loss** was checked on ten separate virtual machines: 5 replicas, 4 hosts with 400 networks, and a client that a
model wrote from the manual alone, without reading the code. In 300 s, power was cut on two replicas, on all five, on
single hosts and on all hosts, while about 17 commits and 24 charged guesses a second were under way; a 36 s partition
and a 35 s pause were added. None of 5,257 acknowledged commits or 7,250 charged guesses was lost, and 297,787 results
kept P1 to P5. The oldest cited epoch had been superseded for 24.9 s. That client is not part of this repository.

## Wrong guesses

- That changes every 0.5 to 3 s would meet every fault. The planted early acknowledgement passed a short partition, so the
  schedule now starts a change on the host during each partition and just before each kill. Seed and assertion stayed the same.
- That looking up the possible policies for each sample of a watched route was cheap. Seed 7 took over 2 minutes to check. With
  all routes sampled at whole seconds and the lookup cached, it takes 7 s.

The planted faults share two labs to keep the suite short. The early acknowledgement is not in the lab of the skipped usability
check, because it would cause the same P4 report. `FaultBenchTest` took 180 s and 168 s in two runs on two cores of the loaded machine.
