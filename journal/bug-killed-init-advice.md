# After an interrupted `init`, its repetition only advised another directory

A model found it, testing a49c5a72.

- **Cause.** `init` refuses any directory with a node's file, and did not tell its own unfinished work from a node.
- **Fix.** If there is a `node.toml` but no admission request, rejoin file or ledger, the error says how to repeat the command. It deletes nothing itself, since the operator may have written that file or restored those keys.
- **Cost.** None.
- **Test.** `MemberCommandsTest.initNamesTheRemedyForAnInterruptedInit`.
