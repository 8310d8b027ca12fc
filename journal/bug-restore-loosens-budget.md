# A restore without the log loosened the budget

A model found it in 0.5.0: `guess_limit` went from 0 back to the backup's 32.

**Cause.** `restore` tightens `[budget]` to the records that it has read, and it had read none. The node then wrote its configuration into the record.

**Fix.** Such a restore leaves `limits.restored`. While that exists, a write that would loosen a record's limits keeps the stricter ones as an override. The node deletes the file once every record has its limits.

**Rejected.** A refusal would end the restore without a log. The node cannot tighten `node.toml` itself, which may be read-only.

**Cost.** The override also hides later edits of `[budget]`, until `budget set --from-config`.

**Tests.** `RemovedHostRestoreTest`.
