# An enforcement change on a full disk got status 500

A model found it, testing 72a28ff1.

- **Symptom.** The response was "internal error".
- **Cause.** The failure of the write was not mapped to a status.
- **Fix.** It gets status 503 with the cause.
- **Cost.** None.
- **Test.** `HttpDiskFaultTest`.
