# `tokens export` replaced the routers' file with no tokens, or with those of a change that had failed

Three models found it independently, testing 72a28ff1.

- **Symptom.** On a host without the current commitment, the export wrote "the tokens of 0 links" and exited with 0. After a committer crashed between copying a change and appending it, the standby exported the neighbors of that change.
- **Cause.** The export read the budget's list of free neighbors. That list is empty until a tree is built, and follows a pending policy so that a new neighbor costs no charge.
- **Fix.** The export reads the neighbors from the commitment that the log holds, and fails without one. The command reads before it writes, so a failure leaves the file alone.
- **Failed attempt.** The [read barrier](read-barrier.md) refused a host that is behind, but kept the pending neighbors, and the empty list in `no_policy`, which also follows a second admission.
- **Cost.** A network without a policy gets status 503 in place of an empty list.
- **Test.** `TokenExportTest`.
