# Answering from a pending tree

## Problem

After a takeover, two hosts can have different trees for one epoch. A host with standbys therefore answered from a pending tree only once its own mirror showed the root.
In [run 7 of the promise check](promise-check.md), a committer and a log replica stopped receiving just after an append, and the network was unreachable for 1.4 s to a verifier that
had seen the epoch. The logs were lost. The inferred cause is that the standbys had the tree but could not sync. `VoidedTreeTest` now builds that state.

## Options

| Option | Outcome |
|---|---|
| Answer when the sync fails | Rejected: a voided tree gives `bad_proof` |
| The question names the committer's fence, or 7 bits of the root, in its free flag bits | Rejected: an old disk can build two trees under one fence, and 7 bits can be guessed |
| A longer question | Rejected: it needs a second version of every message between hosts |
| The root's first 8 bytes in the slot of the fourth link token | Chosen |

Release 0.2.0 ignores the flag and everything after a zero token. A question from that release, or with three or four candidate tokens, names no root and still waits 40 ms for a sync.

## Cost

`bench mass-reset --condition live-only --rate 1000000,1400000 --duration 3` in three alternating labs each, on a contended VM, with no wrong verdict. The runs differ by far more than the commits.

| Commit | In time at 1,000,000/s, % | µs a question | At 1,400,000/s, % | Wait for the hypervisor, s |
|---|---|---|---|---|
| 6fb0fee, before | 98.0, 86.0, 99.7 | 18.9, 19.6, 18.3 | 68.5, 67.5, 83.2 | 91, 497, 10 |
| d41fe8e, after | 97.2, 99.5, 99.7 | 19.5, 18.7, 19.0 | 48.6, 87.9, 96.2 | 170, 90, 2 |
