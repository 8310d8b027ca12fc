# HTTP batch: threads and flow control

## Problem

A batch of 1,000,000 routes must run at 300,000 routes/s or more, in input order and in bounded memory. A route is
about 126 bytes in and 430 bytes out, so JSON costs more than a cached verdict, and the results cannot be buffered.

## Decisions

**JSON runs off the verifier's event loop.** One loop issues all of a network's verdicts, for its routers too. Lines are
cut into groups of 512. Workers parse a group, the verifier's loop verifies it, workers format it, and the connection
writes the groups in order. Eight groups are in flight. Sixteen was the first value; at four cold questions a route
it could exceed the 16,384 questions that a verifier has in flight, and be refused as overloaded. Doing everything on
the verifier's loop was rejected on an estimate of 2.5 µs a route, and was not built or measured.

**Waiting input goes to a file.** Plain backpressure stops reading when the output is full. That suits curl, which
reads while it uploads, and deadlocks with a client that reads only after sending, such as Python's urllib.

| Option | Outcome |
|---|---|
| Backpressure only | Deadlock, by the reasoning above |
| Buffer the results | 430 MB for a table; not built |
| Buffer the input in memory | 126 MB for each batch, more with link tokens, on the heap that verdicts need; not built |
| Read on into an unlinked file, only after the output has stalled for 100 to 200 ms | Chosen; a client that keeps reading writes no file |

## Measurements

999,720 routes: a 49,986-route table of a 2,000-network lab, 20 times over, so only 2,445 questions were cold. No link
tokens. Two hosts, JDK 17, on 32 cores shared with other builds (load average 51 to 63). These are for tuning only;
`hopproof bench interfaces` gives the figure for a real table.

| Client | Seconds, every run | Worst rate |
|---|---|---|
| `curl -T`, results to tmpfs; the first run with a cold cache | 1.58, 1.51, 0.91 | 634,000/s |
| `curl --data-binary` | 0.88, 0.97, 0.87 | 1,035,000/s |
| The same over TLS | 1.16, 1.01, 1.37 | 728,000/s |
| `curl -T -`, chunked from a pipe | 1.49 | 670,000/s |
| Python urllib, through the spool file | 2.41, 2.25 | 415,000/s |

The first three runs each had 997,720 Valid and 2,000 Invalid results and no other; they were not compared with the
oracle. The gains of the workers and of the pre-encoded field names were not measured separately.

## Link tokens shrank the window

With link tokens and relays the batch fell to about 200,000 routes/s. A group reserved output for one hop in every two bytes of
input, so 63 KiB of lines filled it. Tokens make a line several times longer, so eight groups held little more than a thousand
routes, and each group waited for its cold questions.

| Change | Cause |
|---|---|
| The reservation shrinks to the real hop count once a group is parsed. The window is 1,024 lines for each event loop (4,096 to 8,192), groups take the loops in turn, and there are 8 workers | The window. It is half of a router session's, because a lookup that is refused as overloaded is not retried |
| `ApiClient` uploads in chunks and reads 1 MiB ahead; the benchmark scans bytes and no longer decodes whole lines | With the first change alone the node waited for its client. TLS encrypted the whole request before the first result was read |
| A community is parsed from Jackson's characters | Strings and `parseUnsignedInt` were a third of the workers' time |

`./hopproof bench interfaces`, 32 cores, cold, link tokens, alternating: 236,000, 220,000 and 279,000 routes/s before (9bfe208), and 475,000,
532,000 and 618,000 with all three. None was measured alone, and the second is a change of the client, so part of the gain is
not the node's. The first second or so now goes to compiling Jackson, which the warm-up leaves out so that a node starts sooner.
