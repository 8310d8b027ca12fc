# After an upgrade from 0.2.0, a standby suspended sealing for an old host that did not exist

A model found it, testing 1ca710b6.

- **Symptom.** With one of three hosts down, `sealing enable` was acknowledged, and a standby then committed an unsealed epoch.
- **Cause.** That standby had never heard the third host, and copies did not carry what the committer knew.
- **Fix.** A merge adopts that knowledge. A host's own report still overrides it.
- **Cost.** None.
- **Test.** `LostStateTest.copyTellsAHostThatAHostWhichItHasNotHeardIsUpgraded`.
