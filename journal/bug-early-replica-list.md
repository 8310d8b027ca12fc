# Hosts and the operator abandoned the running voters as soon as a new replica list was published.

A model found it while testing 72a28ff1. The new replicas failed before they voted. The host was `stale_log`, also after a restart, and the old list
could not be restored.

**Cause.** Clients replaced their list, and their `federation.toml`, with the intended one.

**Fix.** `KnownReplicas` adds the published replicas, and drops the earlier ones once a replica reports the published ones as its voters. `log
replace` saves both lists until it is complete, and waits again when it is repeated.

**Cost.** During a replacement each sync is followed by a status request. A file holds at most 9 replicas, so it can omit earlier ones.

**Test.** `ReplacementTest.clientKeepsTheVotersUntilThePublishedReplicasVote`.
