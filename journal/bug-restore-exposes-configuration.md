# `restore --replace` made a private `node.toml` world-readable when it tightened `[budget]`.

A model found it, testing ff77d149. No release has it. The file can hold the webhook URL, which is a secret.

**Cause.** `NodeConfig.save` always wrote mode 0644.

**Fix.** An existing file keeps its mode. There is no cost.

**Test.** `RestoreReplaceTest.keepsTheModeOfTheConfigurationWhoseLimitsItTightens`.
