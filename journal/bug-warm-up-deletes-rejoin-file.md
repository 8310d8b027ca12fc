# A node's warm-up deleted the `rejoin.json` in its working directory, and could overwrite `admission.json`

A model found it from a stray `admission.json` that `WarmUpTest` left in its module. It then started a node with a standby from the node's own directory, as the systemd unit does.
Within seconds `rejoin.json` was gone, on 72a28ff1 and on 2c2f8787. On the latter, `admission.json` of AS5 also got other keys.

**Effect.** Without `rejoin.json`, a host that loses its data directory cannot refetch its networks from its partners. Each start wrote the file again, and its warm-up deleted it again.
The admission request was overwritten only in unreleased builds, and only for an ASN that the warm-up uses, at most 128.

**Cause.** The warm-up runs a private node whose configuration has no file, so its paths were relative to the working directory. That node loaded the real `rejoin.json`, had no standby, and removed the file as obsolete.
The real node compares only with its copy in memory. The lab starts its nodes from another directory, so no test saw it.

**Fix.** The private node keeps those files in its temporary directory.

**Cost.** None. A node writes the missing file at its first start after the upgrade.

**Test.** `WarmUpTest.keepsTheFilesBesideItsConfigurationInItsOwnDirectory`.
