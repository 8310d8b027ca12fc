# `policy set` at a standby with a lost epoch first committed the lost policy

A model found it by reading the [wait of a host that returns alone](bug-late-host-revives-lost-commitment.md).

- **Symptom.** The log got two epochs. If the request failed after the first, the lost policy would replace the committer's later change.
- **Cause.** A whole policy ended the wait for the committer's copy, and a new committer repeats a lost commitment before it serves a request.
- **Fix.** The standby refuses the policy, and names the two ways on: bring the committer back, or remove it.
- **Rejected.** Skipping the repetition for that request. A crash after the takeover loses the request, and the restarted committer repeats the lost commitment.
- **Cost.** `standby remove` must precede the policy if the committer is lost.
- **Test.** `LateLostCommitmentTest.hostThatReturnsAloneDoesNotCommitItsLostPolicy…`.
