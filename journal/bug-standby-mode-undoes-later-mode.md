# A standby's earlier router mode overrode a later mode at the upgrade

A model found it in 0.5.0: one router only reported, although `enforce` had been set for all afterwards.

**Cause.** The enrollment compared times only for the same key, but the mode of all routers also ends the modes of single ones. In the other direction, a standby's mode ended the committer's later router modes.

**Invariant.** The import of all hosts equals the changes in the order of their times.

**Fix.** `OldSettings.mergeEntries` compares each router's mode with both hosts' general mode.

**Tests.** `SettingsImportTest`, over 2,000 seeded histories of three hosts.
