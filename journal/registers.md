# Registers at the replicas

**Problem.** A network's private state is to become one encrypted record that the log replaces by compare-and-swap. The replicas serve that; the
[hosts followed](private-record-switch.md). The rules are in the comment of the package `log.register`. The risks were 256 MB of ciphertexts beside a Raft snapshot that is one array,
and new ways for members to observe each other.

## Decisions

| Question | Chosen | Rejected, by argument only |
|---|---|---|
| The table | Immutable, in 509 shards that are copied on write. A read then sees the directory and the registers at one index, and a simulation rolls back by keeping a reference | A mutable table under a lock, which the prepared replay would have to copy |
| All or nothing | An undo list in `HostTable`; the network's row and the relays are restored by reference | A trial on a copy, which copies 100,000 hosts for each binding |
| Commands | Those of 0.4.0, so that stored ones replay as before, and `UnbindHost` | New ones without fences: any writer can cite the current fence |
| The store | SQLite, with rows in the order of arrival and the index in memory | A file for each ciphertext needs an fsync each. An index on the hash writes random pages. Segment files need a compactor of our own |
| When it is synced | Every 200 ms on its own thread, and before each snapshot. The Raft log holds a ciphertext until then | For each entry, which doubles the fsyncs of a commit |
| The digest in a sync | The XOR of the hashes, kept for each host, so a check is one lookup | A list of ASNs in each request, which has no constant length |

- **The hash covers the ASN.** Otherwise two networks could share a stored ciphertext, and equal hashes would cancel in the XOR.
- **A digest covers only registers that its host has written or was bound to.** Any member can list another's host as a writer, and could otherwise make that
  host's digest differ at every sync. A revocation empties that set, or a revoked host would still be told that nothing had changed.
- **A binding in a transaction must name its sender,** as outside one. So a new host is listed by one write, and binds itself by its first.
- **The read barrier waits for an index,** since a private write leaves the height alone. It is the index of the last entry that the state machine applied.
  The commit index may be that of a membership change, which a follower's state machine never sees.

## What other members can observe

`RegisterServiceTest` compares their view before and after private writes. A member's status has no log index, and `commands_total` counts only public
commands. A network's limits are checked after its writer, or a refusal would date its writes. A command outside a transaction is refused for the register only
if it would otherwise apply, so a replayed one shows nothing. The response to a head read has one length; protobuf would have omitted its `false`.

Anyone can learn that a member has a register. `syncs_total` and `client_sessions` rose with a write until [head reads](head-reads.md) made them count only periodic reads.

## At 100,000 networks

`bench log-load`, with the machine and the runs of [group-commit](group-commit.md), which also has the write latency.

| | Three runs |
|---|---|
| Create 100,000 registers of 2,560 bytes | 6.2 to 6.6 s |
| A replica on an empty disk is ready | 6.7 to 8.5 s |
| A replica restarts | 2.1 to 2.8 s |
| Its store, for 256 MB of ciphertexts | 273 to 299 MB |
| Registers that it then served wrongly | 0 |

## Left for the switch

- `force-recovery` keeps the registers as of the last entry that agrees with the history. It must then say that revoked tokens and spent budget can return.
- A host with many networks sends all of their hashes, about 40 bytes each, at each sync in which one differs.
- A damaged ciphertext is noticed only when it is read. A store whose structure is damaged is set aside as a whole, and fetched again.
- A follower that fetches a snapshot's ciphertexts drops its leader's offers, so it can show as `electing` meanwhile. That path is tested only at a small size.
- The log has no seeded simulation of Raft itself; the registers' rules, the queue and the choice of a replica are pure, and tested without threads.
