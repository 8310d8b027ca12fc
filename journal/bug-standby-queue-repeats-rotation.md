# A standby's import repeated a rotation over later ones

A model found it while testing [the fix of the dropped queue](bug-standby-queue-dropped.md). A backup of a 0.4.0 standby held a queued `rotate credential`, long applied and replaced. After its restore the revoked credential worked, and the current one did not.

**Cause.** `NetworkImport.enrollHost` applied the queue whatever the record had seen since.

**Fix.** A queued rotation applies only while the record has a secret that it would replace in the standby's own data. So each secret that it was to end has ended, and none returns. A skipped one is a warning.
`rotate all` applies whole while one of the two credentials or the token key is unchanged, which proves that it was never applied.

**Rejected.** The record could carry the ids of the requests that 0.4.0 has applied. Records that 0.5.0 has imported lack them, and they do not order a request against later rotations.

**Cost.** If both hosts have rotated one secret, the record's value stays, even if the standby's command came later. A queued `rotate all` is skipped, with its removal of hosts, if all three secrets have been replaced.

**Tests.** `ImportOrderTest`.
