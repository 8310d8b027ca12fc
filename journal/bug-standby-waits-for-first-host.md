# After a second admission or a forced recovery, a current host waited for one that was gone

A model found it by reading the fixes of 72a28ff1, and reproduced it in a test.

- **Symptom.** After a second admission, the standbys stayed `starting` while the first host in the list was down. After a forced recovery to before the first standby, the remaining host was `moved` in favour of a removed one. Only `move` helped.
- **Cause.** Only the first listed host could become the first committer. A committer at sequence number 0 with a commitment was never replaced, because version 0.3.0 looks like that after a second admission.
- **Fix.** Any current host binds itself; the log's revision check orders two that try at once. The exception for 0.3.0 applies only to a network that was admitted twice. A host replaces all bindings of a removed committer: the random fault test showed that removed hosts can fill every slot.
- **Cost.** None.
- **Test.** `ReadmissionTest.standbyDoesNotWaitForAFirstHostThatIsDown`, `LockoutTest.hostReplacesARemovedCommitterThatAForcedRecoveryHasRestored`.
