# `init` advised deleting a complete node whose data was in another directory

A model found it, testing [the advice after an interrupted `init`](bug-killed-init-advice.md). No release has it.

- **Symptom.** With another `data_directory` and `admission.json` moved away, a repeated `init` said to delete the node's files "if an interrupted 'init' left it". So it did with a data disk that was not mounted.
- **Cause.** It looked for the ledger under the default `data`, and took its absence for proof that the node had never started.
- **Fix.** It gives that advice only for files that it can have left: a valid `node.toml` with the default data directory, and no profile without the host key, which it writes first.
- **Cost.** None.
- **Test.** `MemberCommandsTest.initAdvisesNoDeletionOfANodeWhoseDataIsElsewhere`.
