# `restore --replace` deleted the comments of a `node.toml` whose `[budget]` it tightened

A model found it, testing ff77d149. No release has it.

- **Cause.** The command serialized the whole configuration again, and the TOML writer keeps no comment or layout.
- **Fix.** `TomlEditor` edits each changed value in the text. Patterns propose edits for a table, dotted keys and an inline table, and the parser selects the one that changes nothing else.
- **Cost.** If no edit fits, as with escapes in a key's name, the restore is reverted and names the value to set.
- **Test.** `RestoreReplaceTest.keepsTheTextOfTheConfigurationWhoseLimitsItTightens` and `TomlEditorTest`.
