# Reads from a host that is behind

## Problem

In a [fault run](promise-check.md), a host that resumed from a pause of 35 s returned epoch 21 while the log was at 40.

The HTTP server judged freshness by the mirror's view, but read from the prover, which the committer's thread updates later. `HttpStandbyTest`
reproduces that by blocking this thread in an append. There were four more ways to an old response, and tests of each failed before the change:

- The mirror's view counted as fresh for 25 s, so a host without the log served its old policy and tokens that long.
- A sync response from before a change could be read after it.
- A change of customers is not in the log, so no sync shows it.
- Questions had the first gap too: after a pause, a blocked querier got answers until the committer's next round.

## Options

| Option | Result |
|---|---|
| Compare the prover's epoch with the mirror's | Closes only the observed gap. `status` and `/health` do this, since they must work without the log |
| Sync before each read | Misses customers, and refuses until the other host's next heartbeat |
| Forward reads to the committer | 0.2.0 has no such call, and a standby would serve no reads when it is needed |
| Fetch the other hosts' copies, sync, merge, then read | Chosen, as `ReadBarrier`. 0.2.0 serves the same call, but with all of its networks |

A read costs one call to each other host and one sync. It waits 1 s for a silent host that is known to be down. It fails while the log is down.

A standby cannot tell a dead committer from one that is cut off and has acknowledged a change of customers as not replicated. Refusing would
hide the policy in every failover. So the policy has `unreachable_hosts`, and both versions refuse a request with that field. The first committer
omits it, because every change passed through it. After a takeover, each host marks the policy whenever another is unreachable.

`backup` reads the disk without the node, and so copies an old policy from a host that is behind. The log detects that at the restore, except for customers.
