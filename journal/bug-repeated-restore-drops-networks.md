# A `restore` that failed or was killed left a mix of old and new files

A model found it, testing 6701a469.

- **Symptom.** After a full disk, the repetition of `restore --replace` exited with 0, and the node no longer had its other network. After a late SIGKILL, the node started without the backup's queued rotation, and accepted the replaced credential.
- **Cause.** A restore wrote the key, the settings, the profiles, the ledger and the store one by one, and the store in three transactions. A repetition took the half-written files for the previous state.
- **First attempt.** The new store was built aside and renamed last. That left the other files, a change of the host key, and a restore that adds a network to a store.
- **Fix.** `RestoreTransaction` first copies the node's files to `data/unfinished-restore`. While that exists no store opens; one rename commits, and makes it the archive. A failure reverts the files at once, and a repetition after a crash reverts them first. One rename of a staged directory is impossible, since the configuration and the data may be on two disks.
- **Cost.** Room for a copy of the store and the ledger, and for the new store.
- **Tests.** `RestoreFaultTest` (a failure and a crash at each step, for four kinds of target), `BackupContentTest.aReplacementThatFailsAndIsRepeatedKeepsTheOtherNetworks`.
