# Holding rejections while the log is stale

## Problem

A host cannot tell a dead log from a partition, so its verdicts stop 25 s after its last sync. Until 0.4.0 that also withdrew every rejection.
A model stopped the log's majority for 45 s under a real BIRD, which used the proven leak from second 25 to 63. Standbys share the log and do not help.
The scan that told each route also had 3 s, past which the node closed the session. That would have ended the holds of exactly the largest tables.

## Decision

A leak that stood keeps a flag, `leak_held`, on an `unknown` result. No proof is claimed, so P1, P2 and P4 are unchanged.

- **The hold is decided where the result is delivered,** from the route's last code, and not by the tick that notices the stale log. A new route on the same path can
  cause the first stale evaluation before that tick. It gets no hold itself. The state costs no memory: a held code is the leak bit with the reason `stale_log`.
- **A repetition keeps the hold.** "Ends with the route" taken literally let a leaker end it by changing one community. Over BGP an announcement with the same path and role
  leaves the route watched as it was. Over the stream only an exact repetition does, and over BMP, which stores no path, one with the same large communities.
- **A release concerns one outage,** named by its last sync. A release before the log is stale does nothing, so nobody disables a later hold by accident. It is not saved.

## Marking a session once

| Option | Why not |
|---|---|
| One event, and no result for each route | A client of 0.4.0 would keep outdated verdicts, and the recovery needs a result for each route anyway |
| One edge-triggered frame, then the results | A session spans threads. One thread's late mark would void another's fresh results, with nothing to follow. A path that the scan reaches after the log's return is unchanged, so it needs a forced push and a generation for each path |
| **A level: set at the stale log, cleared when every path has been evaluated since** | Chosen. Marks of several threads simply nest, and no path needs state |

Under the mark the scan has no deadline and follows the reader's pace, as do the retries after the outage. Without that pacing, 17,000,000 results are about 1 GB of buffers, and the
stream server would close the connection for that instead. The mark is version 3 of the stream protocol. The Java client asks for it only on request, since a recompiled program would ignore it.
Routers always take it: they act only on rejections.

## The other host

| Option | Why not |
|---|---|
| A stale host releases its holds when its partner says that it is fresh | The partition that took the log probably takes that link too. And the partner may have no session with this router |
| **The rejection carries `7908:7`, and the other node overrides it** | Chosen. The router already relays rejections between its nodes, and a copy of a route already outranks a rejection. No router configuration changes |

The code is under 7908 because the shipped configurations delete that function everywhere, also from FRR's aggregates. Any fresh result overrides, also `unknown`.
So when both hosts lose the log, a leak that only the earlier one had proven is in use for the few seconds until the later one is stale too.

## Measured

One run each, on a busy machine.

| Test | 0.4.0 | Now |
|---|---|---|
| BIRD, the log's majority stopped for 45 s: the leak in use | 38 s | 0 s |
| One BGP session with 17,000,000 routes on 2,125,000 paths and 2 threads, the log killed: of 10,000 rejections | All withdrawn at 25 s | All held by 26 s, none withdrawn |

Both versions kept that session, so this table does not need the mark. Only `HeldLeakTest` shows the mark saving a session, with a slow reader. A path for each route was not tried.

## Wrong guesses

- The settings' lease looked as if it would switch a host with a standby to report-only in every outage. It does so only if the host is known to lack a change.
- The first test of a lapsed leak failed: a repaired path can have the same result code as the lapsed one, so nothing visited its routes. The path now has a flag for that.

## Limits

Holds are in memory, and end with the session or the process.

A host with a standby lists no leaks while the log is stale, because it cannot tell whether the credential was replaced, and a listing names neighbors and their attestations.
Another model found that this hides the held routes. It stays: `status` and the metrics count them, and the router lists them by community. `release` is served, since it discloses one count
and only restores the behavior of 0.4.0. A credential that is local to the host, for a command line beside it, would allow the listing.

**Tests:** `HeldLeakTest`, `HeldRejectionTest`, `HttpLeakTest`, and `NodeFaultTest` on BIRD and FRR with two nodes.
