# The upgrade test failed in a shallow clone, and covered only 0.2.0

A model found both by reading `MixedVersionTest` on 72a28ff1.

**Cause.** The test builds a release from the repository's history, which a shallow clone lacks.

**Fix.** `.ci/run` fetches the history of a shallow clone. Without it the test still fails, and now names the command to run. It is not skipped, because nothing else runs two versions together.

`RollingUpgradeTest` does the same for 0.3.0, in two orders. While each host, relay or replica is down, and again once it runs this build, it changes one policy of each host. After each step
both hosts must return every acknowledged change, and each verifier must decide from the acknowledged epoch. A restart of everything ends it.

**Cost.** The suite builds a second release. **Tests.** `MixedVersionTest` and `RollingUpgradeTest`.
