# A revoked network that was restored on an empty machine had no `admission.json`

A model found it, reading 6701a469, and a test reproduced it.

- **Symptom.** `status` says to send that file, which `restore` did not write.
- **Cause.** A backup omits it, and the node writes it only from keys that the log holds.
- **Fix.** On a host of one network, `restore` writes a missing file from the backup's keys.
- **Cost.** A backup from before `rotate keys` gives a request with the retired keys, as an old disk has.
- **Test.** `BackupContentTest.restoreOnAnEmptyMachineWritesTheAdmissionRequest`.
