# A failed change of customers could apply after a later acknowledged change

It was a documented exception, and a model saw it in a recorded history.

- **Symptom.** A change that got status 503 took effect 31 s after a later one on the other host.
- **Cause.** Hosts merged their edits by ASN, since an edit that one host alone held might have been acknowledged.
- **Fix.** [Every acknowledged edit is now on every host, or in an epoch](bug-stale-customers-on-standby.md). So each change of the policy records the whole list, which voids the edits that its host lacks.
- **Remains.** A host that has not had every other host's copy since it started may be on an old disk. It still records only the ASNs that it changes, so that it loses no acknowledged edit, and so does a host with a partner of 0.3.0. A change of secrets voids no edit.
- **Cost.** None beyond that epoch.
- **Test.** `FencingTest.takeoverVoidsTheCustomerChangeThatTheStandbyDidNotConfirm`.
