# Commits that survive a crash

## Problem

A change writes to two places, the node's disk and the log. The node can die between them, an append can time out and
succeed later, and the disk can come back old. In every case the node must prove the root that the log holds, or nothing.

## Options

| Option | Outcome |
|---|---|
| A chain of futures for each change, which activates the tree when the append returns | Not built. Timeout, rejection and restart each need their own recovery, and a new attempt after a timeout gives two candidate roots for one epoch |
| One thread for each host, which compares the store with the directory in rounds | Chosen. A tree is current only when the directory shows its root. A saved tree is appended until its epoch is taken, so a store has one candidate for each epoch |

The rounds also batch: one transaction and one append for up to 2,048 networks. Binding, moving and key rotation are
further steps of the same comparison, so the operator's commands only write a row and need no log client.

## When to answer for a new epoch

Waiting for the log's reply is the most private choice, but a host that loses the reply would refuse an epoch that all
verifiers already see. Answering before the fsync could prove a root that a crash then loses. So the node answers from
the fsync on. That can disclose, under the budget, a policy that the log never accepts; it is one that the operator
submitted. A verifier checks against the log's root, so no verdict depends on it.

## Store

SQLite with `synchronous=FULL` and a truncated rollback journal. There is one small write for each change, so WAL would
gain nothing, and it would leave the newest commit outside `node.db` for anyone who copies that file. A rebuilt root is
compared with the stored one, which detects a damaged seed, provider list or peer list.

## Checks

`RecoveryTest` restarts from the store as it was at each step of a commit. Once, with a real node and three replicas:

| Fault | Result |
|---|---|
| `fsync` on the store fails with EIO (a preloaded library) | Not acknowledged; epoch unchanged; the next change works |
| Writes fail with ENOSPC | The same |
| SIGKILL during a stream of changes, 12 times | No acknowledged change lost. 5 times the unacknowledged change took effect after the restart, as the next epoch |

Power loss was not tested here.

## What failed

- A change that named an ASN listed a moment earlier was rejected, because the mirror was up to 200 ms old. A round with
  new requests now syncs first.
- The old host kept answering after a move, in the run with real processes and not in the tests. It had rotated its keys
  and now ran no network, so the log denied its syncs and it never read the move. A revocation had the same effect. A
  denial now stops all provers. A host that is merely cut off from the log still answers, so it notices a move late.
