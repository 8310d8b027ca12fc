# A forced recovery undid the providers of an acknowledged change, and kept its customers

A model found it, testing 6701a469. The random fault test found the variant with a committer that had missed the change.

- **Symptom.** After a change at a standby turned a customer into a provider, both hosts were `ready` with that neighbor in no list.
  A standby that alone had the lost commitment stayed `catching_up` while the committer was down.
- **Cause.** A commitment's customers are merged into the store for good once the log shows it. The recovery also lost the takeover, so the commitment counted as voided.
- **Fix.** A host records the root whose customers it has merged. If the log is set back to before that root, the host stops answering until the commitment is repeated.
  Hosts adopt the latest lost commitment from each other's copies, the committer waits for those, and a standby takes over from one that is gone.
- **Failed attempt.** Letting the standby take over after its usual wait. Both hosts served the mixed policy for those 10 s.
- **Remains.** [A host that returns late](bug-late-host-revives-lost-commitment.md).
- **Cost.** 8 bytes for each network. A store write after an automatic epoch.
- **Test.** `LostTakeoverTest`, `RandomHostFaultsTest`.
