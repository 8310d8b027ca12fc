# Overlapping commands lost a recovery key, and stopped a starting node

A model found it while testing 0.6.0. Two runs of `recovery-key create` left the log with a key that no disk had. A node that started during a command exited with 2, so systemd left it down.

**Cause.** Beside a running node the commands took no lock, and shared one pending file. Without one they took the node's lock, and looked like a node.

**Fix.** Each command that writes holds `data/command.lock`, and checks its output file under it. A node that finds its lock taken waits for that one, and tries again.

**Cost.** A command waits for the previous one, such as `rotate keys` with its 10 s. After 2 minutes it, or the node, exits with 1.

**Test.** `InterruptedCommandTest.overlappingCommandsWriteOneKeyThatWorks` and `nodeThatStartsDuringACommandWaitsForIt`.
