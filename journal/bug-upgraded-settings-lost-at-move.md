# Current enforcement settings that 0.3.0 had written counted as lost at a `move`, once a standby was added.

- **Found** by a model, testing afcdde39. The moved host only reported.
- **Cause:** A `settings.json` of version 1 loaded with generation 0, while the standby derived a higher one from the same entries and logged it.
- **Fix:** Such a file gets the generation of its entries.
- **Cost:** One log entry at the first start after the upgrade.
- **Test:** `MovedSettingsTest.aFileOfVersion1HasTheGenerationOfItsEntries`.
