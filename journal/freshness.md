# Using only the current epoch

## Problem

A hub's new epoch invalidates its answers at every verifier at once. The starting design let a verifier keep answers of
a superseded epoch for up to 25 s and refresh them in a window. That needs a usable-until time for each old epoch, a
check that one verdict does not mix two epochs of a network, and a second question before any Invalid from an old epoch.

## Options

| Option | Cost |
|---|---|
| Keep old epochs usable | Three extra rules on the path of every verdict. Not built |
| Current epoch only | A new update that crosses the changed network asks again. That load is bounded by the update rate, not by the size of the tables |

We chose the second. A cached answer counts when its epoch equals one array element of the directory snapshot, so mixed
epochs are impossible by construction, and `policy set` followed by `verify` shows the change at once. The price: if the
changed network's host is down just after its commit, its hops are Unknown at once and not 25 s later; and an epoch that
changes while a question is in flight costs another round trip.

## Watched routes

Tables are what can flood a hub, so only they are staggered.

- A window that grows with the hub's measured load needs the hub to publish that load. We size it from public data: the
  member count times the number of answers that this session needs from the hub, over 200,000 questions/s.
- One window for everything would delay a lone router by up to 15 s, when a change should show in about 2 s. A network
  has few providers and may have thousands of peers, so there are two windows: 1 s for paths that climb or descend
  through it, and up to 14 s more for paths that rest on one of its peerings.
- We scan the distinct paths and evaluate the affected ones through the normal code. An index from networks to paths
  would cost memory for each route, and a scan of a full table's paths takes about a millisecond (estimated).
- A failed refresh keeps the old verdict until its epochs expire. Otherwise a slow hub would flap every route.

`refresh_at_once` turns both windows off, and is the control of `bench hub-change`. docs/reference/performance.md has the figures.
