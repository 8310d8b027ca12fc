# `restore --replace` kept a damaged `node.toml`, `federation.toml` or `admission.json`

A model found it while testing 0.6.0. It failed for the first two, and ignored the third.

**Cause.** It wrote them only if they were missing.

**Fix.** They are checked and archived like the other files. For a damaged `node.toml`, the backup's configuration locates the lock and the archive.

**Test.** `RestoreCommandTest.setsADamagedFileAsideOnlyOnRequest`.
