# `restore` succeeded beside a node that waited in a rejoin, which later exited

A model found it on real processes at 863cd0c4.

- **Symptom.** A node on an empty disk waited for its standby, and the operator restored a backup. When the standby returned, the node exited with "node.db already exists".
- **Cause.** The node took the data directory's lock only after the rejoin, and after a move's first fetch.
- **Fix.** Both hold the lock, so `restore` says to stop the node first.
- **Cost.** None.
- **Test.** `InterruptedRejoinTest.rejoinLocksTheDataDirectoryWhileItWaits`.
