# A flood of known paths: the client slows down

## Problem

A node must read each update to refuse it, which costs 40% of a cached verdict ([host-overload.md](host-overload.md)). A host of 2 cores had 900,000 updates/s all in time,
and **4,312/s of 2,400,000/s**. Its small routers had 38%.

## Design

`SendRate` limits a session's new routes to what the node has lately served, from the first 50 ms with over 40,000 refusals a second. The client refuses the others as the node would,
keeps them in `DeferredRoutes`, and sends them with the rate that is left. At its memory limit it sends them to the node, as before.

| Option | Outcome |
|---|---|
| A credit in the protocol | Not built. Version 4 would imply the stale marks of version 3, which the Java client speaks only on request. The refusals carry the same information |
| A window of unanswered requests | Below the node's queue of 30 ms it starves a session whose verdicts take longer. Above it, refusals free the window as fast as they come |
| A share of refusals as the trigger | A session whose cold paths wait for a relay would spiral down, and hold back its cached ones. An absolute rate measures what the refusals cost |
| Deferring any announcement | The node's results for the route that it replaces would follow the refusal. Only ids above all earlier ones are deferred |

## Steps

- **Growth by a quarter after each clean period** never settled in the model of `SendRateTest`: it overshot, and the overshoot lowered the measured rate. Growth now starts at 1/64 and doubles.
- **After a pause the node served nothing for 300 ms,** while the client sent at the remembered peak. The limit now falls by half of the excess refusals.
- **Tokens were granted one at a time,** so the node got every third route, and lost the sharing of paths between neighbors. They now come in runs of 512.
- **The limit rose until the node refused,** which it does only at a wait of 155 ms, and then in bulk. That cost about a fifth. It now rises only while the results keep up. In the model, the node's queue after a second fell from 248 ms to under 100.

The last three were traced on a machine with a load average of 60 to 170, on which the first version had 581,000/s and 224,000/s in time, so their own gains are unknown.

## Results

`bench host-overload --hosts 2 --flood table`, one run each on reserved cores of a loaded machine. The first row has 6,000 networks, floods of 2 s and a profiler, and the second 3,000 networks and 3 s.

| | Most in time, thousands/s | Flood, thousands/s | In time | Small routers, % | Routes lost |
|---|---|---|---|---|---|
| Before | 900 | 2,400 | 4 | 38 | 0 |
| ac166206 | 846 | 3,000 | 450 | 97 | 0 |

**That is about half of the peak, against a goal of 90%.** Ten times the capacity was not run. Three runs on an idle machine were cut off by too short a timeout.
Below capacity the whole host needed 1.9 µs a route at 300,000/s and 1.3 to 1.5 µs at 900,000 to 1,000,000/s, where the goal is 1.5.

## What stands in the way

1. The first refusals arrive 155 ms into the flood, and what has been sent by then takes another 0.3 to 1 s to refuse. Nothing is in time meanwhile.
2. A part of a table is not as cheap as the whole. The benchmark spreads a higher rate over more sessions, each with its own paths, and the node then served about 550,000/s and not 1,000,000/s.
3. Other clients, and route ids that do not ascend, get no protection.

## A window in place of the rate

`SendWindow` has replaced `SendRate`. The trigger is the same number of refusals, but acts at once and not at the end of a period. The session may then have unanswered what the node serves in 20 ms,
less the period's refusals. That span grows to 60 ms while nothing is refused. Deferred routes are sent only while under 2,048 are unanswered.

The objection in the table above was half right. A fixed span of 50 ms kept only 88% in the model, because the node queues 30 ms for such a session. Starting below that fixed it.

`bench host-overload --hosts 2`, a host of 2 pinned cores, 8 reserved cores for the rest, beside a machine load of 150 to 300. One run each, no wrong verdict, no route lost. Rates are thousands a second.

| Flood | Client | Networks, seconds | Most in time below the flood | Offered | In time | Small routers, % |
|---|---|---|---|---|---|---|
| Table | Rate | 3,000, 2 | 600 | 3,000 | 169 | 93.4 |
| | Window | 3,000, 2 | 646 | 3,000 | 358 | 96.0 |
| | Window | 2,000, 3 | 700 | 2,100 | 877 | 100 |
| | Window | 3,000, 3 | 900 | 2,700 | **590** | 100 |
| | | | | 6,000 | **128** | **80.4** |
| Cold routers | Window | 3,000, 3 | 300 | 900 | 608 | 100 |
| | | | | 2,500 | **15** | **82.2** |

The third row did not find the peak, and had a profiler. In its timeline the first 400 ms had almost nothing in time, and the later ones 700,000 to 1,280,000/s. With 3,000 networks a cold router soon knows its links,
which is why 900,000/s exceeds the lower rate. At 2,500,000/s the generator was up to 982 ms behind, so that row measures it too; the 100 sessions there each stay below the trigger.

**The goals are missed: 66% at three times the peak (90%), and 14% at nearly seven times (70% at ten).**

- **No client-independent design can reach them.** With a refusal that costs a share *r* of a verdict, a node at *k* times its capacity decides (1 − *kr*) ÷ (1 − *r*) of its peak. 90% at 3 needs *r* ≤ 0.05, and 70% at 10 needs *r* ≤ 0.03:
  0.06 and 0.04 µs. Reading and decrypting an update take 0.45 µs ([host-overload.md](host-overload.md)). A node that stops reading keeps its rate, but then every update of that connection is late.
- **The Java client learns of the flood 155 ms late,** and the node must refuse all that was sent by then. That loss grows with the flood. A window from the first update would avoid it, and would starve a session whose verdicts cross an ocean,
  unless the node reports its queue. That is a change of the protocol.

Below the capacity the whole host took 1.31 µs a route at 900,000/s and 1.40 to 1.55 at 700,000/s, against the goal of 1.5; at 200,000/s it took 2.4 to 2.6. The stream server was not changed.

**One run lost routes.** On e7bac593, before the window, a cold flood of 1,300,000/s on a machine whose virtual CPUs waited 112 s left 127,587 of 2,592,150 refused routes without a verdict. Two further runs lost none, and no log was kept.
The benchmark also counts as lost what the client refuses past 64 MiB unsent, which is not watched, and the routes of a closed connection. We did not find out whether it was either.

## What the collapse was

The section above blamed the late signal, and said that the rest needed a new protocol. A timeline of each 100 ms, and of each session's window, showed four causes. None needed one.

| Cause | How it showed | Change |
|---|---|---|
| The client copied each deferred route, 290 bytes, into fresh memory. A page fault takes 3 µs on these VMs, and a flood of 6,000,000/s needs 5 GB | The generator was 4.0 to 4.4 s behind its schedule, and the host used half a core | A listener that is a `RouteSource` supplies the route again, and the client keeps 12 bytes. The lag fell to 26 ms |
| The first refusal came after 155 ms. The node then served nothing for 200 ms, while it refused what had been sent by then | The first 400 to 500 ms of each flood had nothing in time | A loop refuses its longest queues on arrival from 131,072 waiting requests, which is more than it can begin in time. The signal comes after 50 to 60 ms, and the queue is still served |
| Each session had its own trigger and its own 2,048 routes, which refusals did not narrow. 100 cold sessions stayed below the trigger, or got their refusals back as room | The cold flood of 2,500,000/s kept 15,000/s | The trigger and the base window belong to the connection, and each refusal takes one from that window |
| Deferred routes were sent whenever few were unanswered, and took time from new ones | [repeated-updates.md](repeated-updates.md#the-host-reports-its-load) | They get under 1% while new routes are deferred or the host says that it refuses |

`bench host-overload --hosts 2 --flood table` for 3 s, on 10 reserved cores of a machine with a load of 40 to 160. Each row is one run, so only large differences count. Rates are thousands a second.

| Step | Networks | Offered | In time | In the first 400 ms | Generator's lag, ms | Routes lost |
|---|---|---|---|---|---|---|
| f5af96fc | 3,000 | 3,000 | 125 | | 4,410 | 0 |
| | | 6,000 | 0.6 | | 4,020 | **829,591** |
| Ids only, and the connection's trigger | 2,000 | 2,700 | 396 | 13 | 26 | 0 |
| | 1,500 | 2,400 | 510 | 52 | 21 | 0 |
| And the limit on waiting requests | 1,500 | 2,400 | 824 | 880 | 6 | 0 |

The first two causes were measured by themselves, as above. The other two changes were not timed apart.

| Option | Why not |
|---|---|
| A credit in the protocol, or a window from the first update with a queue in the client | It acts on every load. After a collection of 80 ms the window has shrunk, and a host near its capacity starves when it must catch up. The limit on waiting requests does nothing below the capacity |
| The heartbeat's backlog flag as the trigger | A reset that passes raises it too, in its first 100 ms |
| Refusing by the expected wait | The rate of a cold start says little about the next 100 ms |

**The benchmark had a fault of its own.** After a table it offered half of the lowest rate as cold traffic, 400,000/s, which is an overload too. That was the small routers' last misses and the low share "after". It now offers a sixteenth.
Its flooded host has 111 connected networks, so the table's router stays on one loop, and the capacity here is that of 1.2 to 1.4 cores.

### The lost routes

The run of 6,000,000/s above lost 829,591 routes, and a reading explains it. Refused frames fill the node's quarter of the heap, so it stops reading. The client reaches its 64 MiB unsent, and refused each further
announcement with a text, without keeping it. The benchmark counts those as refused and waits for a verdict that nobody owes. We infer the same for the earlier 127,587: that flood had 750 MB of refused frames and a starved host, but no log was kept.

New routes past 64 MiB are now deferred like those beyond the window; `StreamClientTest` has the case. A replacement of a route, or one past the client's memory, is still refused with the text.
The seeded simulation could not have found this, because it takes that refusal as the end of the route, as the reference said.

### A cold flood

With all four changes, 100 cold routers, 6,000 networks and floods of 2 s, on the same reserved cores. One run, with no wrong verdict and no route lost:

| Offered, thousands/s | In time | Small routers, % | Normal load after 1 s, % | Last refused route decided, s after the flood |
|---|---|---|---|---|
| 150 | 150 | 100 | 100 | |
| 300 | 191 | 100 | 100 | 2.2 |
| 900 | 364 | 100 | 100 | 2.8 |
| 3,000 | 324 | 100 | **98.4** | 7.5 |

The rate rises past the capacity because a router then repeats its 6,000 origins, and more links are cached.

### The goals, on an idle machine

The final design on a VM of 32 cores that ran only these two labs, with floods of 3 s: the table with 2,000 networks, and 100 cold routers with 15,000. One run each, with no wrong verdict and no route lost. Rates are thousands a second.

| Flood | Offered | In time | Small routers, % | Normal load after 1 s, % | Last refused route decided, s after the flood |
|---|---|---|---|---|---|
| Table | 900 | 900 | 100 | 100 | |
| | 2,700 | 943 | 100 | 100 | 6.7 |
| | 9,000 | **334** | **87.9** | 100 | 38.6 |
| Cold | 120 | 120 | 100 | 100 | |
| | 180 | 172 | 100 | 100 | 2.0 |
| | 540 | 316 | 100 | 100 | 4.5 |
| | 1,800 | 321 | 100 | **98.7** | 10.6 |

| Goal | State |
|---|---|
| 90% of the peak at 3 times the capacity | Met by both floods. No rate between 900,000 and 2,700,000/s ran, so the table's peak may be somewhat above 943,000/s |
| 70% at 10 times | Met by the cold flood. **The table keeps 35%** |
| Small routers keep 99.9% | Met at the host, **except beside the table at 10 times** |
| Every refused route gets its verdict | Met |
| The rate is normal a second after the flood | Met, **except after the cold flood at 10 times,** while deferred routes still catch up |
| The same at the relays; idle caches give way | Not run again. [lookup-overload.md](lookup-overload.md) and [verifier-tables.md](verifier-tables.md) have the earlier work |

**What stands in the way at 9,000,000/s.** That is 2.6 GB/s on 23 connections, about three times what the host can even read. The small routers share those connections, and their p99.9 was 860 ms, so they waited in the sockets.
We infer that the clients send over a million updates before their first refusal gets through, and took no timeline of this run. Only a window from the first update would prevent that, at the cost in the table of options above.
