# One interrupted ASPA download pinned the old records until the validator's tag changed.

Found by a model, testing 72a28ff1. A response that ended after its headers was followed by status 304 only, and a valley-free route stayed rejected.

**Cause.** The tag was cached with every error but a JSON syntax error. An empty body is none, and `HttpURLConnection` does not report a short body.

**Fix.** A tag is cached only with complete JSON. `ResponseBody` checks the length, and ends a download after 10 minutes, since a body that trickled in blocked
every refresh. `Last-Modified` is no condition if it equals the response's `Date`, and a file is read again after an I/O error.

**Cost.** A document with a malformed record is downloaded again at each retry.

**Tests.** `AspaSourceTest.downloadsTheDocumentAgainAfterAnInterruptedResponse` and `abandonsADownloadAtItsDeadline`.
