# A second `restore --replace` on a shared host gave another result than a first restore

A model found it, testing 6701a469.

- **Symptom.** After the newer backup for a `move --as`, the network had the new host's default limits, and sealed. By a model's reading and a test, a newer backup of a whole host also replaced the shared host's key, and archived its other network.
- **Cause.** A network that the store already held counted as one of this host, although only the first restore had put it there.
- **First attempt.** Tightening the host's `[budget]` kept the limits, but imposed them on the host's other networks.
- **Fix.** A network from another host gets its limits as an override on every restore. A host that has a backup's networks beside others keeps its key. `restore` advises `move --as` there, since `move` alone replaces that key.
- **Cost.** None known.
- **Test.** `SharedHostTest`.
