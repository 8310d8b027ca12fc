# Beside a third host of 0.3.0, earlier customers replaced a later policy between two upgraded hosts after a forced recovery

The [fix for edits of 0.3.0](bug-replica-revision-outranks-older-host.md) introduced it. A model found it with separate processes.

- **Symptom.** The recovery lost an exclusion, and the upgraded standby acknowledged a whole policy while the other hosts were down. Both upgraded hosts then had the later providers and the earlier customers.
- **Cause.** One host of 0.3.0 made the others omit the generation, so the edit under the lost fence had the later time.
- **Fix.** A host stores how many of the others ran 0.4.0 when it last saw them. It uses the generation whenever it lacks the copy of one of those. With all their copies, its edit follows theirs anyway.
- **Cost.** After a forced recovery, such an edit outranks a later one of a host of 0.3.0 that has missed it, as that of a host out of sync does. The count shares a byte that was already stored.
- **Tests.** `LateLostCommitmentTest.…BesideAnOlderThirdHost` and `editsIgnoreTheGenerationIfOnlyAnOlderHostIsDown`.
