# The filter watcher followed a restarted host

**Symptom.** `enforcement filters --watch` took the first host with a fresh log. A restarted host is fresh at once, but has no facts until the router has reconnected and sent its table.
So the watcher replaced the standby's filter with an empty one, and proven leaks came back. A first host that only lost the router's session did the same 23 s later. A model found it by reading.

**Fix.** Each host has its own long poll. The watcher prefers a fresh log, then more patterns, then a session with the router, and among equals keeps the host that it has. The first load waits for one attempt at each host.
Three cases in `FilterWatcherTest` failed before.

| Option | Why not |
|---|---|
| The union of the hosts' facts, as BIRD forms it over RTR | The API returns a router's text. The watcher would need the patterns and the leaks, and its own formatting |
| A host is fresh only after End-of-RIB | FRR marks no end for a peer that comes up later, and a host does not know which routers should connect |
| The host with the oldest session | It compares two clocks, and prefers a host that lacks one of several routers |
| Ask the hosts in turn, from one thread | An unreachable standby would delay each change by its timeout of 3 s |

**Cost.** A lifted pattern stays until every fresh host has lifted it, as over RTR. Two hosts that see different routers give the larger filter, not the union.
