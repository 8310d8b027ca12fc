# A stop with a change in flight logged a `RejectedExecutionException` as an error

A model found it in the [fault runs](promise-check.md) before 72a28ff1.

- **Symptom.** The log showed "HTTP handler failed" with a stack trace.
- **Cause.** The HTTP server's workers stop before the provers, so a change that ended later could not format its response.
- **Fix.** That failure is status 503, like any change whose outcome is open, and is not logged.
- **Cost.** None.
- **Test.** `ApiResponseTest`.
