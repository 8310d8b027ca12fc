# After a second admission or a forced recovery, old disks and removed hosts counted as current

Several models found it independently, testing 72a28ff1.

- **Symptom.** A rotated credential read and set the policy, and a removed standby bound itself again in a loop.
- **Cause.** A revocation resets the security sequence number, and a forced recovery can lower it. Later changes counted from the log's number, so older copies with a higher count passed.
- **Fix.** A committer whose secrets are ahead of the log appends their number before anything else, and a standby takes over to do so. Between copies, the higher count wins. A host stores the number that it was seen to lack, and stays outdated after a reset.
- **Rejected.** Keeping the number in the log changes how stored entries replay. A new command would stop the mirrors of 0.3.0, which decode every block.
- **Second fix.** That left an old disk that starts before every current host. The blocks still hold the number, so a host of a readmitted network replays them while the row has none, and accepts no credential until then. It uses the last number before a revocation among the admissions that share a key or a rotation of it, so a member with unrelated keys starts at 0. Replicas of 0.3.0 serve the blocks.
- **Remains.** A host of 0.3.0 reads no history. If it commits before any current host of a later version has started, the row looks complete.
- **Cost.** One log entry after an admission. Each host reads the whole history once, and again at each start until the network has a commitment or a sequence number; not measured.
- **Test.** `ReadmissionTest`.
