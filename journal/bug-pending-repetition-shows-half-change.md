# While a lost epoch was being repeated, hosts used its customers with the earlier providers

A model found it by polling the policy after a forced recovery. Release 0.3.0 has it too.

- **Symptom.** For up to a second, a read returned a policy that nobody had set. A takeover in that time made it permanent.
- **Cause.** A host withheld its policy only while it saw a lost commitment. Once the repetition was saved, it passed for an ordinary pending change, which a takeover discards.
- **Fix.** A repetition carries all edits that are in effect, which no other change of providers or peers does. A host that holds one is not `ready`, and counts a voided one as lost again.
- **Rejected.** Marking the repetition as logged at once. A merge could then drop it while the log may still accept it.
- **Remains.** By the code, a repetition that a committer of 0.3.0 makes is not recognized if customers changed after the lost epoch.
- **Cost.** A standby with a lost change of providers or peers also waits for its committer if the recovery has kept the fence.
- **Tests.** `RepeatedCommitmentTest.hostsAreNotReady…` and `takeoverDuring…`.
