# After a second admission or a forced recovery, old disks and removed hosts counted as current

Several models found it independently, testing 72a28ff1.

- **Symptom.** A rotated credential read and set the policy, and a removed standby bound itself again in a loop.
- **Cause.** A revocation resets the security sequence number, and a forced recovery can lower it. Later changes counted from the log's number, so older copies with a higher count passed.
- **Fix.** A committer whose secrets are ahead of the log appends their number before anything else, and a standby takes over to do so. Between copies, the higher count wins. A host stores the number that it was seen to lack, and stays outdated after a reset.
- **Rejected.** Keeping the number in the log changes how stored entries replay. A new command would stop the mirrors of 0.3.0, which decode every block.
- **Remains.** The log has forgotten the number until a current host starts. An old disk that never saw the later changes, and starts before every current host, is accepted until one does.
- **Cost.** One log entry after an admission.
- **Test.** `ReadmissionTest`.
