# `force-recovery` blames an intact `history.log` for a damaged `history.index` (open)

A model found it while testing the fixes of 0.4.0 on real processes. With a damaged `raft.wal` too, the command refuses and offers a truncation, which lost 5 of 5 listings.

**Cause.** `HistoryFile.findBlock` trusts the index, and nothing rebuilds a damaged entry. No fix has been tried.

**Test:** `recovery_repair_steps.py`.
