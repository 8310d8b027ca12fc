# A standby that started first became the committer of a new network, so a lab's roles depended on timing

A model found it with `FaultBenchTest` on a loaded machine: the host that it emptied was the first host of no network, so its planted fault lost nothing. No release had the bug.

**Cause.** To let a standby go on alone after a second admission, any listed host could bind itself first.

**Fix.** A standby waits for the first listed host if the network has never been bound and its store has no commitment.

**Cost.** As in 0.3.0, a new network does not start while its first host is down.

**Test.** `FirstBindingTest`.
