# The page showed a result under a path or role that it was not for.

Found by a model, testing 72a28ff1 in Chromium. A green `valid` with a running time stayed under a pasted leak. A slow download reported under a later result.

**Cause.** Only a submission replaced the lookup, and the download wrote its outcome without checking it.

**Fix.** An edit ends the lookup. A download of an ended lookup saves and reports nothing.

**Cost.** None known.

**Test.** `PageStateTest.anEditRemovesTheResult`, `aLateDownloadDoesNotReportUnderALaterResult`.
