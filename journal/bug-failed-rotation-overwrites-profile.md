# A `rotate credential` that failed had already replaced the only copy of the working credential

A model found it, testing 6701a469.

- **Symptom.** On a full data disk the command failed, and every client command then got "the credential is not valid". `rotate all` did the same to both profiles.
- **Cause.** The profile was replaced before the request was stored, so that an unwritable profile would rotate nothing.
- **Fix.** The profile is written under another name before the request, and renamed after it. After a crash between the two, repeat the command, which needs no credential.
- **Cost.** None.
- **Test.** `FailedRotationTest`.
