# `admission.json` kept the retired keys after `rotate keys`, and the documented remedy admitted them again

Several models found it independently, testing 72a28ff1.

- **Symptom.** After a revocation and admission the node was `keys_lost`, and a disk from before the rotation could commit.
- **Cause.** Only `init` wrote the file.
- **Fix.** The node rewrites it whenever the log holds other keys of its store, whichever host rotated them. That also repairs the file of an earlier release, and gives one to a standby or a restored host. If an old copy of the file is admitted anyway, the node [repeats the rotation](bug-recovery-stops-intact-network.md).
- **Cost.** None.
- **Test.** `ReadmissionTest.admissionRequestFollowsARotationOnAnotherHost`.
