# A repeated restore listed a removed host key again

A model found it in 0.5.0. A first `restore` saved the backup's host key, because the log was down or the network's keys had been rotated. The second, with the recovery key, listed that key, and the removed machine evicted the remaining host.

**Cause.** `HostRestore` drew a new key only if the disk had none. `restore --input recovery.key` and `move --as` did the same, and so did a backup of which only one network had removed the key.

**Fix.** A recovery key lists only a key that the command has drawn, or that a fresh `init` has, with two exceptions. A key that the host's other networks use stays, but a backup's key then waits for `move`.
And a key stays if its cache has a write that the log lacks: a forced recovery has then lost the host's addition, and only that key opens the cache.

**Rejected.** Recognizing removed keys by the record's write ids misses a host that was removed before its first write, or under 0.4.0.

**Cost.** A removed host that is restored in place gets a new fingerprint, which its routers' profiles need.

**Tests.** `RemovedHostRestoreTest`, and the seeded sequences of `RandomRecoveryTest`.
