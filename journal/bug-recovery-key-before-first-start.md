# The recovery key does not restore a network whose node has never run

A model found it in 0.5.0. It is open: the refusal now names the remedy, which is a new `init`, a revocation and an admission. Such a network has no data but the policy file of its `init`.

**Cause.** The log has no record yet, and only the network's keys can create one. `recovery.key` lacks them.

**Rejected.** With the first record in `recovery.key`, the file would hold the network's keys, its token key and its policy for good, also after `recovery-key create` has ended it.
The node drops that record from `access.json` for this reason, but cannot reach a file that is off the machine.
