# Testing the private record and format 2

A model that wrote none of the code ran these tests and made this review, in under an hour. The runs are of commit `8d0fb618` unless a row says otherwise, on a shared machine
of 32 cores with a load of 100 to 190. It found no lost change and no wrong verdict.

## Findings

| Finding | How | State |
|---|---|---|
| A host with an empty `data/` denied a valid credential on the stream protocol until its first sync. The lab's load driver did not retry the denial, so it refused that host's updates until the server closed the connection after 10 s | `bench faults`, seed 7102: 16,535 required updates missed after `empty_disk` | Fixed in `dbce6ef1`. With the same seed, the refusals now end when the host is ready |
| `recovery-key create` left the ended key beside `node.toml`. `status` advised moving that file to a safe place, where it could replace the valid key, and `backup` said that it included the recovery key | By hand | Fixed in `f4a2870a`, and tried again |
| After a `move` that was killed at its write, `status` asked for the recovery key, although repeating `move` suffices | By hand | Fixed in `f4a2870a` |
| Successful commands logged a failed read at a healthy relay | Three commands, while the load was highest | Open, and harmless. Probably the command closes its own read |
| The manual promised a commit within 30 s of a provider's listing. It now waits for the next epoch | A listing after a forced recovery | The manual is corrected |
| `status` prints `sealing: disabled` in the states `conflict`, `moved` and `no_record`. An `--output` in a missing directory is reported by the name of a temporary file | By hand | Fixed in `43ebdac4` |
| With both relays paused, a read of the policy takes 6 s: one timeout for each relay. Verdicts continued for the 35 s | SIGSTOP | Left |
| The threat model overstated what reports hide | [Below](#reports) | It now states both channels, and reports are sent only on request |

## What held

Except for `bench faults`, a script set up each federation with the manual's commands: three replicas, two relays and two to four networks, each in its own process.

| Area | Run | Result |
|---|---|---|
| The record | 240 s of changes at three hosts of one network. 69 faults, each at the same time as others, of a host, a replica and up to both relays: SIGKILL, SIGTERM, SIGSTOP, old and empty disks | 1,752 acknowledged changes of customers, and no read lacked one. 187 requests changed or repeated providers. No epoch had two policies, and 3,847 citations matched their epochs |
| Interrupted commands | `standby add`, `standby join`, `rotate credential`, `rotate keys`, `rotate all`, `recovery-key create`, `move` and `restore --move`, each killed when a replica's `raft.wal` changed | Each repetition succeeded. The policy stayed, and so did the tokens until `rotate all` |
| Concurrent commands | Three rotations of a credential, three `standby add`, two joins with one invitation, two hosts that remove each other | The profile works; the limit of hosts holds; one join and one removal succeed |
| History, at `704959bb` | 25 versions; two hosts roll back at once with one expected version | The last 20 are listed. One rollback applies, and the other gets 409 |
| Restores | An ended recovery key; a removed host's backup with and without the key; a copy of a running host | Refused with the cause, or restored; the original says `moved` |
| A host whose writes to disk fail | `prlimit --fsize` | The change is acknowledged, and the failure is logged |
| Upgrade | A federation of 0.4.0 with a standby, blocks, limits, enforcement settings, rotated keys and tokens in their overlap. The standby started first, and the other hosts were killed 1.5 to 4.5 s into six starts, which need not have interrupted an import | Lists, tokens, limits, blocks and settings are equal. Each network has one more epoch. Backups of 0.4.0 restore the later state, and `audit` passes |
| Saved links | A forced recovery that gave epoch 2 to the opposite policy; old and damaged files, and at `704959bb` another network's; a restart with all other hosts and relays down | Only answers under a current root return |
| Forced recovery | It lost a shape, a listing and two commits, with hosts running and stopped; a conflict and its resolution | The policies return. A network whose provider's listing was lost suspends its claim, and warns |
| Lookup tokens | The provider is removed, becomes a peer and returns; then the tokens are rotated. The prover is killed after each change | `not_provider`, `not_provider` without a peer claim, `provider`, no answer |
| `bench faults` | Seed 7101: 476 networks, one standby, 44 faults of all kinds. Seed 7102: 776 networks, no standby, 27 faults | No violation in 2,285,677 and 1,334,420 results |
| RTR, `reload`, `enforcement filters` | Six bad or unexpected PDUs, six bad configurations, a file with a byte order mark and CRLF, bad options | Each gets its cause, and another RTR session continues |

Not tried: real routers and BGP or BMP sessions, so the routers' tables were not exercised; `enforcement filters --watch`; a lying relay; hosts of several networks under
operators' commands; records near their size limit; the loss of unsynced writes.

**One run had deadlines, and failed them:** seed 7103 at `704959bb`, with 18 faults, while the machine's load rose to about 150. It broke no safety promise in 1,559,678 results.
Of the required updates it missed 1,228 of 50,865 before any fault, 15,875 of 318,638 during the first step (`relay_kill`) and 219 of 53,232 during the second (`empty_disk`), nearly all as late or timed out.
The five later steps missed none. The load is the likely cause, but that was not shown.

## Format 2, by reading

- **One leaf for a subject.** The position follows from the logged shape and leaf count, which are in every hash's key, and the proof's length must match it. A ranked ASN's leaf in tier 3 has no accepted position.
- **Keystreams.** The derivation covers token, network, subject, root and kind, and `AnswerSealer` takes a tree instead of a plaintext, so no keystream covers two plaintexts.
  Padding derives from the epoch's seed, so two hosts build the same bundle. The expiring bundle has other tokens and other padding.
- **Lengths** show the tier and the bundle's size class, as the threat model says.
- **A remote case.** A saved answer is checked against epoch and root, and not against the order of the directory. A prover that foresees the order of the listings after a forced recovery could commit one root
  twice, with two leaves for one subject.

## Reports

P5, G1 and G3 to G5 hold: a report has no proof, touches no budget, and names only hops of its recipient. Two channels bypass tokens and the budget, and `send_reports = false`, now the default, closes both.

- A customer of N omits N from its policy, and uses N's communities to have a prefix announced only to X. It gets a report exactly if X is a member and N's peer or provider: one bit in 10 s. G2 does not cover this.
- An accuser that names a colluder as the origin learns whether N lists the accuser as a provider or peer. That is its own link, but `budget block` does not stop it.

Any member can also keep `HopproofLeakReported` firing at any other.

## Are the changed tests as strict?

The comparison is with commit `264b98f5`. It covered the changes below, the names of all deleted tests, and changed bounds in small hunks, and not every changed line.

| Change | Verdict |
|---|---|
| `LostHostStateTest`, `LogRollbackTest` and `SharedLedgerTest` replace 20 expected failures | All 20 scenarios are covered, those with a host of 0.3.0 without that host. They are as strict, and use real daemons. One outcome is weaker by design: if the host with the earlier record starts first after a forced recovery, it serves the earlier policy without a warning until the operator resolves the other host's `conflict` |
| Their gaps | A late write against a change of secrets; a failed change on an old disk of a network without a standby; tokens, blocks and the budget across a rollback |
| `Commitments` accepts periodic epochs after a clock step | Policies are checked as strictly. The count is looser than necessary: any step, even of 1 s, excuses two epochs for each host at any later time. The record lacks the step's size |
| `BudgetCheck` | The budget must close one charge earlier for each standby, and may close 1 s later, or 25 s in a fault. That is the new promise |
| `RevocationCheck`, `Propagation` | Weaker, as the promise is: 0.4.0 blocked at all hosts by the acknowledgement. The check also grants the delay at the acknowledging host, since a result does not say which host answered |
| `ChangeCheck`, `LabTest`, and random faults with empty disks | Stricter |
| `isolateFromLog` also cuts off the relays | As strict: the other hosts must now acknowledge a change meanwhile, and the planted `SKIPPED_USABILITY_CHECK` is unchanged. `LostLogPathTest` covers a host that loses only its own path |
| Three planted faults | The same defects in the new code |
| `RestoreFaultTest` is deleted | **Eased.** It injected a failure and a crash at every step, also with `--replace`. Its successor deletes three sets of files from one finished restore into an empty directory |
| The end-to-end test of a copy that displaces its original is deleted | **Eased.** Unit tests cover both halves, but not their connection in `Host` |

## Next

Restore the two eased tests, and fill the three gaps. Record a clock step's size. Run `bench faults` with deadlines on a quiet machine, and real routers under these faults.
