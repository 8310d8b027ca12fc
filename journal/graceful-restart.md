# Restarts that lose no question

## Problem

A rolling restart on machines of 2 cores left 17 of 121,918 updates undecided for a host and 9 of 122,400 for two relays
([promise-check.md](promise-check.md)). The code showed two causes.

- A stop closed the sockets with questions in flight. No bounce follows a message that was already written, so only the
  retransmission timer found the loss, after 80 ms or more. A path that needs two rounds then missed its deadline.
- A host answers from its first log sync, and queriers preferred the first slot. So a host got all its questions back during
  its warm-up, which takes both cores of such a machine, while its warm standby was idle.

## Options

| Problem | Option | Result |
|---|---|---|
| Stop | A drain frame on each link, as HTTP/2's GOAWAY: the other end sends no more questions, replies still pass, and the process ends 500 ms later | Chosen. One mechanism serves hosts and relays. A querier that has not heard of the stop gets a bounce, so it need not have asked lately |
| | A flag in the replies of a stopping host | Reaches only queriers that asked in the last moments, and does nothing for relays |
| | A stopping relay bounces all questions itself | Loses those on the way to it when it finally closes |
| | Withdraw the route in the log | Takes a sync interval, and fails when the log is down |
| Warm-up | A flag in each reply message, which ranks the host below a ready one of the same health | Chosen. Probes read the flag, so the host is used again within 100 ms of the next question |
| | Publish the message key only after the warm-up | A network without a standby would be down for up to 25 s more |

## Checks

`EndpointTest` covers both on real relays. The lab's `restart` and `bench rolling-restart` still kill their processes, which is the
harder case and does not use the drain. The run on separate machines was not repeated.

## Routes that FRR lost

At 71b163e, `DifferentialTest` failed once on FRR 10.3 at a load average of 113. After a graceful restart of router 1, a prefix with a leak there and two
valid routes at router 0 had no route at router 1 for 180 s. The routers' state was not kept; the tests now print it. The search found four faults,
each reproduced on FRR 8.4.4 and 10.3. The first gives exactly the symptom of that run, and needs no restart.

### A queued withdrawal survives the next announcement

A leak replaces a valid route, so FRR queues that route's withdrawal. The rejection follows within milliseconds, and the valid route is selected again.
`bgp_adj_out_set_subgroup` finds the attribute hash that it last announced, drops the announcement as a duplicate, and leaves the withdrawal queued. The neighbor
lacks the route until it next changes. The fault is FRR's (its pull request 20325 fixes it), but hopproof makes such short replacements common.

`advertisement-interval 15` holds the queue and makes the loss deterministic. `FrrRecoveryTest` fails that way on the old configuration. With no node,
a customer's announcement and withdrawal lost the route too, and did not with `no bgp suppress-duplicates`, which is now shipped.

That has a cost. With ADD-PATH toward the node, FRR announces a prefix again when any of its routes changes. 100 new routes that were not selected sent
300 updates to 3 customers, and 0 with suppression. An idle network with 200 leaks sent none in 8 s. The node cannot repair the loss instead:
it does not see what a router announces to others.

### The node's session ended a graceful restart

This one was hopproof's. Zebra deleted every preserved BGP route before the neighbors had sent theirs. `DifferentialTest` compares only final states and
could not see it. `FrrRecoveryTest` now keeps the neighbors down, and fails on both versions if any one of these changes is undone:

| Cause | Change |
|---|---|
| The node was the first neighbor to load. With its `graceful-restart-helper`, no neighbor had graceful restart for a moment, and bgpd turned it off in zebra | A neighbor that is shut down and loads first. Moving the node's line down fails once the configuration is saved, which sorts neighbors by peer group |
| FRR ends the restart on any End-of-RIB while it awaits none, and the node sent one at once | The node sends it only in a session that offers graceful restart |
| A helper session that is reset before its End-of-RIB lowers the count of awaited ones, although it never raised it | `graceful-restart-disable`. The node then requests a route refresh, so FRR sends its table twice in each new session |

Wrong guess: that the node should set the Restart State flag, so that no router waits for it. FRR ends the restart as soon as such a peer connects.

### Two faults that need no node

Both were reproduced in the network without hopproof. The manual states them.

| Fault | Runs on each version | In the test |
|---|---|---|
| The same miscount, when the session between two starting routers is reset. Selection is then deferred, by default for 360 s | 30 s after the last End-of-RIB a route was missing with the reset, and installed without it; one run each | A connection collision at the first start caused the reset, so one end is passive until it restarts |
| Zebra keeps a stale route that bgpd sent in the second of its exit | A withdrawn route stayed in 4 of 5 runs that killed bgpd as soon as it was installed, and in 0 of 5 that suspended bgpd for 2 s first | The suspension stays |

### Under load

The graceful-restart scenario ran with 30 steps, six FRR networks with hopproof and two without on two shared cores, and with bgpd and zebra suspended at random for up to
200 ms (seed 1) or 100 ms (seed 2). Before the changes, 5 of 360 comparisons failed; after them, 0 of 360.
In the debug logs, four of the five show a suppressed announcement followed by the withdrawal, and one shows the miscount. All five were on FRR 10.3.
Another 606 comparisons passed after the changes: 180 without suspensions, 180 with seed 3, 126 with two nodes that fail, and 120 with a reflector.

## An unexplained failure

`SingleRouterTest.gobgpReportsLeaksOverBmp` once lacked its three leak events for 180 s, on an overloaded machine. No state was kept; the test now prints it.
It did not recur in 224 starts of GoBGP under load or in 5 runs of the class.
