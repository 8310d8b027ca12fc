# Beside a third host of 0.3.0, earlier customers can replace a later policy between two upgraded hosts after a forced recovery

Open. The [fix for edits of 0.3.0](bug-replica-revision-outranks-older-host.md) introduced it. A model found it with separate processes.

- **Symptom.** The recovery lost an exclusion, and the upgraded standby acknowledged a whole policy while the other hosts were down. Both upgraded hosts then had the later providers and the earlier customers.
- **Cause.** One host of 0.3.0 makes the others omit the generation, so the edit under the lost fence has the later time.
- **Failed attempt.** A host used the generation whenever it lacked the copy of another host of 0.4.0. That fixed this case, and was undone because it caused [a loss with a wider trigger](bug-generation-persists-beside-older-host.md).
- **Test.** `LateLostCommitmentTest.…BesideAnOlderThirdHost`, expected to fail.
