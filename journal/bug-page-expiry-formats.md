# The page refused `7d` and its own time format as an expiry.

Found by a model, testing 72a28ff1 in Chromium. Also, the times of incidents named no zone.

**Cause.** The API takes only RFC 3339, and the page passed the text on.

**Fix.** The page converts a duration, by the browser's clock, and a UTC time in its own format. Times say UTC.

**Cost.** None known.

**Test.** `PageStateTest.acceptsADurationOrItsOwnTimeFormatAsAnExpiry`.
