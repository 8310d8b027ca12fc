# After a rollback to 0.3.0 and a second upgrade, an old ledger refilled the budget, and restarts turned enforcement off.

- **Found** by a model, testing afcdde39. A backup from before 8 charges paid 8 more, and each restart gave `report_only`.
- **Cause:** Version 0.3.0 adopts all 64 bits of the logged sequence number as its checkpoint, the settings generation included. That exceeded every logged checkpoint, and corrupted the next generation.
- **Fix:** A ledger or its copy is read with the low 32 bits of its checkpoint.
- **Cost:** None known.
- **Test:** `HostCheckpointTest`.
