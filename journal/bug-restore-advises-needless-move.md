# `restore` advised `move --as` on one of the network's own hosts, which would stop the others

A model found it, testing ff77d149.

- **Cause.** A backup of one network has no host key, so every host counted as another one.
- **Fix.** The advice omits a network whose list of hosts has this host. There is no cost.
- **Test.** `RestoreReplaceTest.advisesNoMoveToAHostThatTheNetworkLists`.
