# Daemons do not talk to earlier releases

## Problem

Release 0.4.0 ran beside 0.2.0 and 0.3.0. A model's review found an old release or format named in 71 product files, and 0.3.0 in the trigger of 7 of the first 15 known issues.
The positional codecs had no room for a field, so new values were hidden in old ones. The next changes alter the proof, the relay's frames and the log's entries.

## Options

| Option | Cost |
|---|---|
| Keep running beside one earlier release | Two proof formats on the verdict path, and the protocol between hosts that the private record is meant to delete |
| **One stop of the log, and a feature level from then on** | Chosen. A node is undecided from 25 s after the replicas stop until its operator upgrades it |
| A version for each connection, without a level in the log | Replicas could not agree on when a new entry is safe to append |

Stored data of every release still opens. The fixture of 0.4.0 has logs, stores with and without a standby, ledgers, settings, backups, bundles, an incident and evidence.

## The refusal

The log protocol is version 2. A replica answers a frame of version 1 in that version, so the old client decodes the text and logs it. The code of that answer took three tries:

| Code | What 0.4.0 does with it |
|---|---|
| `DENIED`, our first choice | An independent test on a real 0.4.0 node showed that its `status` then says that the network was revoked, and advises a new admission or a restore |
| `UNAVAILABLE` | By its code, it tries each replica in turn for ever, about 4 TLS handshakes a second from every old host |
| **`MALFORMED`** | It fails the request at once, with our text |

An old replica logs nothing about a refusal, so the new one warns, at most once in 10 s. Relays only check the version of their hello: an old host learns the cause from the log.

## The feature level

There is only level 1, so nothing can raise it yet. What this release needs is the old side of a later upgrade: the operation's type and the snapshot's first field are fixed, and a higher level
stops the process's mirror with a message. We did not build a command that could never succeed.

## What is left

- `prover` still has its branches for 0.2.0 and 0.3.0, their tests and their known issues. No such host can reach it now. They go with the protocol between hosts.
- The log reads its version 1 in three branches of its records, and not in a `migration` package.
- A wrong guess: we put protobuf's library in the Maven profile that a module's schemas activate. Such a dependency is transitive inside one build, and missing from an installed module.
