# Checking the private record from outside

A model that wrote none of the record's code ported the checks. A second one compared them with the tests that they replace.

## The old known issues

Twenty expected failures reached into the old store and protocol, so none could be kept. `LostHostStateTest`, `LogRollbackTest` and `SharedLedgerTest` use only commands, directories and the network.

| Option for a failed or late write | |
|---|---|
| A hook in the log's client | Not a black box |
| Stop the log | Loses the write, but cannot deliver it late |
| **A TCP proxy that holds any read of 2 KiB or more** | Chosen. A record is never smaller, and nothing else that a host sends is as large. One test shows that the held write applies if no change follows it |

Their first run found a host that never finished closing, and a `standby join` that failed in 2 of about 17 runs: a sync with the invitation's key raced the write that removes that key.
Not covered this way: a late write against a change of secrets, a failed change on an old disk without a standby, and tokens, blocks and budget across a rollback.

## The promise check

`promises/run-local` found two faults that no unit test had shown. A host that needed over 100 ms to build another host's tree pushed `no_commitment` for all its watched routes, which released proven leaks
for a moment. And `budget show` counted pending charges that it did not list. Both are fixed.

Two of its rules changed with the design, and **both are weaker than in 0.4.0.** A block, a revoked token or a spent budget reaches a network's other hosts with their next sync, so the check allows 1 s; the run had
three answers within 100 ms. It cannot tell which host answered, so it allows that second at the acknowledging host too. Two became stricter: every read shows every acknowledged change, and a budget must close after 8, 7 or 6 charges.

## The lab's checker and simulation

- A clock step now explains two epochs for each host of a network, which must repeat the policy. That is looser than needed: the history does not record the step's size.
- Cutting a host off from the replicas no longer made it stale, since its relays carried its reads, and so a planted fault went uncaught. The fault now cuts the relays off too. That showed changes at healthy hosts waiting 3 to 7 s behind a poll through a silent relay.
- A seed stopped replaying, because the tree builders offer bundles in any order. Publishing only after the start was not enough. The simulation's thread now passes the offers on, sorted by ASN.
