# A truncated JSON line with CRLF aborted a whole batch, and a valid CRLF file could fail.

Found by a model, testing 72a28ff1.

**Cause.** The look-ahead of one character reads two after a CR, since `BufferedReader` skips the LF lazily. At the end of the buffer that invalidated the mark.

**Fix.** The mark covers two characters. It costs nothing.

**Tests.** `HttpVerdictTest.refusesOnlyTheTruncatedLineOfABatchWithCrLf`, `MisreadRouteTest.readsIndentedJsonWhoseCrEndsTheReadersBuffer`.
