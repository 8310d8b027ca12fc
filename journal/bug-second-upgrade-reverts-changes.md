# A second upgrade undid the changes since the downgrade

A model found it in 0.5.0. After a downgrade from backups, 0.4.0 acknowledged a block, a mode and a new credential. The next upgrade lost all three.

**Cause.** The first upgrade's cache survived the downgrade. A cache is written back to a log without a record, as after a forced recovery, and the unread store was then archived.

**Fix.** The access file gets a network when its store is archived, so a store beside such an entry has come back, and the cache is ignored. `partly-imported` marks the one other case, a host whose networks are not all imported.
Any other cache is not written back while the directory shows the state of 0.4.0: a standby that was never downgraded would otherwise get in before the committer. That host waits in `no_record`, for `standby import` or `conflict resolve --keep host`.

The reverse had the same fault: old data was imported again if the log had lost a later record. That now needs `rotate all`.

**Rejected.** A digest of the imported store in the record: those of 0.5.0 lack it.

**Cost.** A forced recovery to before a network's import needs one command of its operator.

**Tests.** `UpgradedHostTest`, `ImportOrderTest`.
