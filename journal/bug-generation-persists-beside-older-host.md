# After a forced recovery, one change while an upgraded host was down made a host of 0.3.0 lose later changes

An [attempted fix](bug-older-third-host-disables-generation.md) introduced it, and no release has it. A model found it with separate processes.

- **Symptom.** Two of three hosts were upgraded. The host of 0.3.0 received that change, later missed two others, and acknowledged a policy alone. All hosts then had its providers and the earlier customers. The recovery need not lose anything.
- **Cause.** That change carried the generation. Every later edit's time is above the latest one, so fences and epochs no longer ordered any edit of the host of 0.3.0.
- **Fix.** The attempt is undone. A store ignores the count of hosts that it had added to a byte.
- **Cost.** The earlier bug is open again. Its trigger is narrower, since the recovery must lose a fence.
- **Test.** `LateLostCommitmentTest.editsIgnoreTheGenerationBesideAnOlderHostIfAnUpgradedHostIsDown`.
