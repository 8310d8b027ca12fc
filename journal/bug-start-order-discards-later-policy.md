# After a forced recovery, a committer that starts alone discards the later policy of a host that is down

A model found it by reading the code, and reproduced it with hosts in one test process. Another showed it on real processes at 257e2a21. It is open. On release 0.3.0, both hosts stay `catching_up` instead.

- **Symptom.** The first host stored one lost epoch, and the standby acknowledged another while that host was down. After the recovery the first host started alone, and then the standby.
  Both ended with the earlier policy, although nobody had made a change. If the standby starts first, both end with the later one.
- **Cause.** The committer repeats its own lost commitment once its wait for the other hosts' copies has ended. The standby's commitment then counts as superseded (`LoggedNetwork.isSuperseded`).
- **Attempts.** None for this cause. It remained when lost commitments were [ordered by their fences](bug-failed-change-outranks-sealing-change.md).
- **Workaround.** Start the host that acknowledged the last change first. Check the policy after a forced recovery, and set it again.
- **Test.** `UnreachableHostLossTest.repetitionKeepsTheLaterPolicyOfAHostThatIsDown`, expected to fail.
