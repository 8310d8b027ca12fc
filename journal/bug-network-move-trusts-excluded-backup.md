# `move --as` from an excluded standby's backup stopped the committer, and dropped its changes of customers

A model found it on real processes at a49c5a72. Release 0.3.0 has it too.

- **Cause.** A backup of one network has no host key, so the move can fetch nothing, and it trusted any backup.
- **Fix.** It trusts the backup only if its [in-sync set](in-sync-set.md) excludes no host that is still listed, and [no exclusion has followed it](bug-network-move-waits-after-two-starts.md). Otherwise it stops no host, and waits for a policy with all three lists.
- **Cost.** That policy is also needed if nothing had changed: after an exclusion since the backup.
- **Two gaps**, found by a model on real processes at 863cd0c4. An excluded standby that ran `rotate all` listed no host, and so passed; a backup without hosts must now have an empty set.
  A backup of 0.3.0 has no set, and passed after any exclusion. It is now dated by the fence of its last change, so an exclusion between that change and the backup also needs the policy.
- **Remains.** A change after the backup is lost, as [from any old backup](bug-old-disk-drops-customers.md). Fetching it would need the other hosts to give their copy to any holder of the network's key.
- **Tests.** `MoveDataLossTest.moveWithoutTheFormerKey…`.
