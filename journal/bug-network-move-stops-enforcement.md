# Moving one network to a new host with a current backup turned its enforcement off.

- **Found** by a model, testing afcdde39. `backup --as`, `restore` and `move --as` gave `report_only`.
- **Cause:** The restore dropped the backup's generation, so the settings seemed older than the former host's.
- **Fix:** The network's entries hold a [marker](bug-returning-network-enforces.md) of that generation, and the move compares it with the log.
- **Cost:** A later change for another network of the former host also outdates the backup.
- **Test:** `MovedSettingsTest.aBackupOfOneNetworkIsLostOnlyIfOutdated`.
