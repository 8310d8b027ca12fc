# `verify --input` on a paused node refused about nine routes a second instead of giving up.

Found by a model, testing 72a28ff1: 528 of 5,000 routes after 60 s.

**Cause.** Each small batch waited for the client's 10 s timeout.

**Fix.** After 25 s of timeouts from a host, its routes are refused at once while one probe waits for it. Each route still gets a result, the exit status is 1, and a stream
on standard input resumes with the host.

**Cost.** A pause of over 25 s can now refuse the whole rest of a file.

**Test.** `SilentHostsTest`.
