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
