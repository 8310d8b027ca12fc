# A `rotate credential` that failed had already replaced the only copy of the working credential

A model found it, testing 6701a469.

- **Symptom.** On a full data disk the command failed, and every client command then got "the credential is not valid". `rotate all` did the same to both profiles.
- **Cause.** The profile was replaced before the request was stored, so that an unwritable profile would rotate nothing.
- **Fix.** The profile is written under another name before the request, and renamed after it. After a crash between the two, repeat the command, which needs no credential.
- **Without the log,** the request was stored but had no effect, so the operator could not even switch to report-only. The host now accepts a queued credential beside the old one, until the next change of secrets.
- **Remains.** A host with a standby that restarts during the outage accepts the queued credential only once the log is back, since its disk may be old.
- **Cost.** A second hash for a wrong credential.
- **Test.** `FailedRotationTest`, `QueuedRequestTest.newCredentialWorksWhileItsRequestWaitsForTheLog`.
