# `restore --replace` of one network's backup stopped the host's other networks

A model found it, testing 72a28ff1.

- **Symptom.** The host then ran no node for them, while `/health` was 200.
- **Cause.** `--replace` moved the whole store aside.
- **Fix.** The new store takes over the networks that the backup lacks, with their queued requests, unless the host key changes. If the old store is unreadable, the command says so.
- **Cost.** None.
- **Test.** `BackupContentTest.replacingOneNetworkKeepsTheOthers`.
