# A failed change of customers could apply after a later acknowledged change

It was a documented exception, and a model saw it in a recorded history.

- **Symptom.** A change that got status 503 took effect 31 s after a later one on the other host.
- **Cause.** Hosts merged their edits by ASN, and could not tell a failed edit from an acknowledged one that one host alone held.
- **Fix.** An edit is pending until the [in-sync set](in-sync-set.md) has it. A takeover for any kind of change adopts or voids it first.
- **Failed attempt.** Recording the whole list with each change of the policy voided nothing for a change of secrets. It was also unsafe on a restarted host, whose disk may be old.
- **Cost.** A second round of copies. A host of 0.3.0 gets no pending edit and voids none.
- **Test.** `SupersededChangeTest`; `FencingTest.takeoverVoidsTheCustomerChangeThatTheStandbyDidNotConfirm`.
