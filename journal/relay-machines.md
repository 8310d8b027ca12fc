# Relays on their own machines

**Questions that one machine cannot answer.** What limits two relays of 3 cores under 48 hosts: the one event loop, its system calls, or the network? And what limits the fill when many relays start together?

Both clusters had 48 hosts of 2 cores, 3 replicas of 4, and 40,000 networks, with an MTU of 1,500. Their traffic passes a tunnel in user space, which uses the machines' own cores. Each cell is one run, and no verdict was wrong.

## Two relays

Commit 5dbfc3a6, `mass-reset` for 4 s, on the same machines.

| The relays have | In time, thousands/s, of 300, 450 and 900 | µs a lookup | Each loop at 900: running, waiting for a core, % | Machines at 900: kernel, stolen, idle, % |
|---|---|---|---|---|
| One loop (the default) | 253, 300, 352 | 3.3, 2.5, 2.4 | 74, 25 | 40, 14, 20 |
| One loop that polls at most every 12 ms | 248, 313, 333 | 2.9, 2.5, 2.4 | 74, 23 | 42, 9, 22 |
| Two loops | 239, 309, 338 | 3.8, 3.1, 3.2 | 45, 39 | 45, 14, 12 |

**All three guesses were wrong, so the default stays.** A second loop only waits longer for a core. The writes are not small: one loop made about 2,500 gathering writes a second, of 55 KB each.
The machine is the limit. A relay sent up to 1.2 Gbit/s in packets of 1,440 bytes, and for that the tunnel took 0.7 cores, the loop 0.75 and the hypervisor 0.35. In a profile of two loops, a sixth of their time went into `writev`, two thirds of that into cutting and passing on the packets.

That is 310,000 answers a second from each relay. Why format 1 carried as many updates in an earlier cluster is not known; the runs were not on the same machines.

The [index](answer-index.md) and the [longer poll interval](pacing.md#8-ms-and-passes-of-3-ms) **showed no gain here.** A second cluster ran them and then the same commit without them, for 3 s a rate:

| Build | In time, thousands/s, of 200, 300, 450 and 900 | µs a lookup | Stolen from the relays, % |
|---|---|---|---|
| With both | 129, 197, 177, 254 | 4.4, 2.7, 2.3, 2.3 | 21 to 29 |
| Without | 145, 202, 272, 261 | 4.4, 2.6, 2.3, 2.4 | 11 to 19 |

The first lost twice as much time to the hypervisor, so this shows no loss either. A relay on a network card of its own is unmeasured.

## The fill of 30 relays

24 hosts, and 30 relays of 2 or 3 cores, started together. At 5dbfc3a6 the hosts were ready after 46 s, half of the relays after 55 s, and the last four after 85 to 89 s. Those four had 2 cores. The two whose counters were read had no idle time until nearly all bundles were there.

| CPU time of such a relay, mean of the four, s | |
|---|---|
| The bundle thread | 20, of which 7 check signatures and 4 allocate memory |
| The compiler | 17 |
| The tunnel (two relays' counters) | 15 |
| Writing the files | 10 |
| The event loop | 9 |
| The lab's own polling of the statistics | 8 |

So a fill costs about 2 ms of a slow core for each bundle, and no one part is large. Checking signatures on other threads would not help a machine without an idle core, and was not built.
The bundle thread now takes its frames in batches, so that their replies share writes.

**The tail led to two bugs.** One relay then sat idle for 20 s without its last 20 bundles. With two of eight relays stopped for 95% of the time, one machine showed [lost announcements](bug-announcement-lost-at-slow-relay.md)
and [a download that never ended](bug-download-never-ends.md). Such a relay also blames its sources for its own stalls, hundreds of times in a fill, and suspends them; it recovered from that in every run.

The second cluster had no such tail with or without the batches and the first fix, so **it shows no gain:** half of the relays were ready 2 s after the hosts, and the last after 14 s with them and 12 s without.
The start on 500 machines was not repeated.
