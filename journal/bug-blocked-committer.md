# A host whose disk failed or hung ignored blocks, rotations, new epochs and its own removal, while it reported healthy

A model found it, testing 72a28ff1.

- **Symptom.** The data disk of one of two hosts returned EIO or blocked writes. 32 s after each change on the other host, it still gave proofs to a blocked querier and for a revoked token, and opened
  sessions for a rotated credential. It returned a replaced policy and decided no route, while `/health` was 200 and its heartbeats said serving.
- **Cause.** Requests checked the age of the mirror, and flags that only the committer's thread sets. That thread read the store before it applied the log, and retried or blocked without end.
- **Fix.** `AnswerCheck` compares the prover with the mirror for each question, verdict, read, health check and heartbeat: the host is bound, and has the logged secrets and root.
  A credential is checked against the secrets that the mirror shows as current. Pending secrets take effect on the request's thread once the mirror shows them, so a healthy host refuses nothing while its committer is a moment late.
  The mirror's thread has open sessions authenticated again. A host whose committer has not applied a change of the log for 25 s reports `catching_up`, and names its disk.
- **Failed attempt.** An earlier change refused questions once the committer trailed the mirror by 25 s. It left credentials, sessions and heartbeats alone.
- **Cost.** While the committer has applied the mirror's directory, a request reads four more volatile fields. Otherwise it looks the network up. The mirror's thread visits every prover after a change of any network. Not measured.
- **Test.** `BlockedCommitterTest`.
