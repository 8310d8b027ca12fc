# A departed network made a host depend on its own path to the replicas

A model found it in 0.5.0. After one of two networks had left a host, the other went stale when only the host's direct path to the log failed.

**Cause.** The host kept the hash of the denied register, which the replica's digest omits. So every poll found a difference, and asked a replica directly.

**Fix.** A denied register is queried with the zero hash, which adds nothing to the digest. The digest shows no admission, so a new admission revision makes the host ask again.
A host whose networks are all denied always asks, since it has no verdict to lose.

**Cost.** If another host writes back a record that lists this host again, after a forced recovery, a host with other networks notices at their next write or its next start.

**Tests.** `DeniedRegisterTest`.
