# `policy set` on a host that was only behind turned sealing off and dropped the provider claim

Several models found it independently, testing 72a28ff1.

- **Symptom.** A partition of 6 s between two hosts, with one change on each side, was enough.
- **Cause.** A commitment that the host lacked counted as lost.
- **Fix.** `CommitmentSearch` asks every other host. The change waits if one has the commitment, and is refused if one is unreachable.
- **Cost.** A host that is behind takes no policy until the other returns or is removed.
- **Test.** `MissingCommitmentTest`.
