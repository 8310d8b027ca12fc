# The standby that `rotate all` removed got the new token key and evicted the host that ran the command

A model found it, testing 72a28ff1.

- **Symptom.** With 40 ms to the log, every rotation of a sealing network left the standby as the only host. The command exited with 0.
- **Cause.** The pending secrets were copied to every host of the old list. The standby promoted them, saw a revoked bundle and no partner, and took over before the committer had unbound it.
- **Fix.** `StoredNetwork.selectForHost` keeps secrets from a host that they do not list. The removals precede the sequence number in one append. A standby that current secrets do not list stops, which covers a committer of 0.3.0.
- **Cost.** A removed host learns of its removal at its next log sync, within 5 s, instead of from the copy. Its secrets are then outdated, so it refuses all credentials.
- **Test.** `HostRemovalTest`.
