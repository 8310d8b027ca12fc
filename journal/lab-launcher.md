# One launcher for a lab and for 1,000 machines

**Problem.** `lab up` and `deploy` both create a federation's keys, start JVMs, wait for them and stop them. Neither may
leave a process behind, and a machine may get only its own networks' secrets.

**Design.** `Provisioner` writes one relocatable directory for each process. A lab starts all of them. `deploy start`
copies a machine's directories and makes them a lab that launches part of the roster, so status, faults, shutdown and
the client commands exist once.

| Question | Choice | Rejected |
|---|---|---|
| Secrets | One random secret for each host; its networks' keys and credentials derive from it | One secret for the lab: a machine would hold the root of everyone's keys |
| Admission | Signed at provisioning, appended by the process of `log-0` | A separate step in the launcher: one more ordered command across machines |
| Binding networks to hosts | Each host binds itself, as in production | Pre-signed bindings: written first, then removed as a second path to the same state |
| Link tokens for load generators | A table of tokens, 8.9 MB at 40,000 networks | Token keys: they derive from the networks' private keys |
| Ports | Aligned groups of 32 outside the ephemeral range, which is read from the kernel (see fault-history.md), claimed only if wholly free | Port 0: an outbound connection can take a killed process's port, and the restart fails. A 127.x address for each lab: proxy exceptions often name only 127.0.0.1 |
| Process identity | pid, start ticks and boot id from `/proc` | `ProcessHandle`: it reports a zombie as alive and does not show a paused process |
| A killed owner | Each process polls the owner, and kills its siblings before it exits | A pipe on standard input: a paused process never reads its end, and `lab up` must detach |

A host's own readiness does not make a lab ready: it covers only that host's networks. The lab also waits until every
mirror shows every commitment and the mesh is complete. Otherwise the first verdicts could be Unknown.

**Measurements.** Single runs on a 32-core machine shared with other builds and tests, JDK 17.

| Run | Result |
|---|---|
| `lab up --networks 40000` (4 hosts, 3 replicas; load average about 25) | 42 s, 4.2 GiB resident in all, 800 CPU s |
| `demo` pinned to 2 cores (C1 only, no warm-up) | 14 s |
| `deploy create`, 1,000 machines, 40,000 networks, 5 replicas | 9 s; 53 MB, 70 MB on disk |
| 64 hosts (`-Xmx256m`, one thread each), 5 replicas, 4,000 networks, on loopback addresses | Ready in 40 s, 200 MiB a host |
| There: `mass-reset --link-tokens`, 5,000/s then 15,000/s for 3 s | No wrong verdict; 98.87% and 99.94% decided in time |
| There: 5,000/s for 10 s, 3 machines stopped after 2 s, one with a replica | No wrong verdict; paths that avoid them 99.99% in time; the others all answered in time |
| 6 hosts and a machine with only a replica, 1,000 networks: `question-flood`, `hub-change`; then one network per host: `steady`, `mass-reset` | No wrong verdict, after the fix below |

The 64-host runs had 133 JVMs on 32 cores and a load average of 170. They test the procedure and say nothing about
capacity. In the first phase some load generators started up to 5.8 s late, so 35 s of lead time was too short there.
The hosts used 20 cores at either rate. The likely cause, not profiled, is compilation: the warm-up was then limited to 4 s
of wall time, in which a host had half a core. The default limit is now 25 s.

**A wrong guess.** The first distributed `hub-change` reported 20,928 wrong results, among them stale watched routes, and
the suspect was the hub's worker undoing its change before the others had checked. A single lab failed too, which ruled
that out. The load generator's warm-up announced routes under the ids of the watched ones. With separate ids, the same
seeds gave no wrong result, and all 44,585 affected routes were updated within 0.4 s.
