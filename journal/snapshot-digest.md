# Binding a snapshot to the chain head

## Problem

A mirror checked that the blocks of a sync lead to the stated head, but a snapshot only *names* its head. A replica that served other
roots and keys under the true head was believed, and every later sync with any replica agreed, because those compare heads. The
snapshot could also replace the federation's key and the replica list. Replicas are trusted not to lie, but a corrupt one looks the same.

## Options

| Option | Result |
|---|---|
| Put a state root into each block's hash | The sound form, but it changes every head. Stored logs and replicas of 0.2.0 would fork |
| No snapshots; replay all blocks | The history is never pruned, so a start would grow without limit |
| A digest in every sync response | A host stays with one replica, which agrees with itself. It also needs a second sync method beside the released one |
| Ask a second replica for its digest, only after a snapshot (chosen) | One more round trip and handshake at a start, and nothing afterwards |

A replica must know the digest at the height that the other one served, so it computes one for each block. Hashing the whole state is
about 10 MB at 40,000 hosts; pages of 256 rows keep their hashes while their rows are unchanged.

Requiring the second replica would stop a host that reaches only one, and every host while the replicas are of 0.2.0. So the snapshot
is then used and stays marked. The first draft forgot a mismatch when the client came back to the snapshot's source, which made the
host alternate between usable and stale. A mismatch now lasts until some other replica confirms the state.

The check was first repeated only when the client changed its replica, so a host that stayed with the snapshot's source kept a forged
state although the others were back. It now runs beside each sync until a replica responds. It does not block the sync, which would
add 1.5 s of silence for a host that reaches one replica, and it stops for replicas of 0.2.0, which reject the method.
