# On a log that had lost a block, a readmitted network never started, and a queued request never ran

A model found it by reading the fixes of 72a28ff1. Another reproduced it on real processes, with a damaged block in the only replica.

- **Symptom.** After `revoke` and `admit` the node stayed `starting`, and `rotate all` timed out. A rotation that was queued on a stopped host with a standby waited without end. Such logs exist, because `force-recovery` of 0.3.0 could erase the history.
- **Cause.** Both wait for [a read of the whole history](bug-readmission-accepts-old-secrets.md), which was retried for ever.
- **Fix.** The log client reports a missing block only if every replica says that it lacks it, so an outage still means waiting. A readmitted host is then `secrets_outdated`, and names `rotate all` as the remedy.
  The new sequence number starts at the admission revision times 65,536, so no older disk outranks it. A repaired history lifts the state at the next start. A queued request relies on the request ids in the secrets and on the log's present number.
- **Rejected.** Trusting the store, as 0.3.0 did: an old disk would accept a replaced credential. New keys get no exception, because their store looks like a backup from before the first commitment.
- **Remains.** Without the history, an old disk can repeat a queued request whose id a host of 0.3.0 has dropped, if another change of secrets has followed it. While one replica is down and the others lack the block, hosts wait for its return or replacement.
- **Cost.** On such a log, a second admission costs new credentials, tokens and standbys, and a queued request waits 6 s longer.
- **Test.** `ReadmissionTest.revocationOfAllAccessRecoversANetworkWithoutTheHistory` and `repairOfTheHistoryConfirmsTheSecrets`, `RepeatedRequestTest.requestThatWasQueuedOnAStoppedHostRunsWithoutTheHistory`, `HistoryDurabilityTest.blockIsMissingOnlyIfEveryReplicaLacksIt`.
