# The router stream: threads, request ids and overload

The stream carries every update of the headline benchmark, so its cost per update has to be small beside the verifier's,
and it must not turn overload into unbounded delay. Only one design was built; the rejected ones below were reasoned
about, not measured.

## Threads

One connection carries thousands of networks, whose verifiers belong to different event loops. The connection's loop only
decrypts, reads the session id and copies the frame into one buffer per verifier loop. The verifier loop decodes into a
reused `Update` and encodes results into one buffer per connection. Buffers are handed over at the end of a read or of a
loop iteration, or at 32 KiB. There is no timer, so batches grow with load.

- A task per update was rejected: one allocation and one contended queue operation each.
- Reading on the verifier loops was rejected. A saturated loop stops reading, the backlog moves into the kernel's socket
  buffers, and the server can no longer see how long a request has waited. The stream has its own loops, one for every
  four verifier loops.
- Results are flushed by a task after the loop's current work and not in `onFlush`, which is called once for each session.

A profile of one host at 300,000 updates/s with warm caches (async-profiler, 1,924 samples, on a machine that other
builds had overloaded, so shares only):

| Part | Share |
|---|---|
| `epoll_wait` | 23% |
| Waking verifier loops (`eventfd` writes) | 17% |
| Verifier, without result encoding | 13% |
| TLS and socket writes and reads | 8% |
| Encoding results, with their buffers | 3% |
| Splitting frames | 2% |
| Decoding updates | 1% |

I had expected Netty's checked `ByteBuf` accessors to matter and planned to parse from arrays. They do not: at this
rate the cost is wake-ups, because a read holds only a few updates for each of eight loops. That share should fall as the
rate rises and loops stop sleeping. Fewer event loops is the remedy at low rates.

## Spreading one session over the loops

A route id must stay on one partition, or a change of the old route could overtake the result of the new one.

| Rule | Verdict |
|---|---|
| Always spread | A host with hundreds of connected networks would keep each one's routes on every core, for no gain |
| Spread once a session is fast | Needs a record of the route ids that are already on the home loop: a cache miss for each update, and useless once it is full |
| **Spread when the host has at most as many connected networks as loops** | Chosen. Fixed at the session's first request, and always true for a host of one network |

Blocks of 64 ids go to one partition, and are renumbered so that dense ids stay dense. The updates are decoded on the partitions'
loops; the connection's loop reads 12 bytes of each frame and copies it once. In a mass reset at 1,500,000/s the stream's own loops
took 3% of a host's CPU time, so removing that copy was not tried. A host with under four threads reads its streams on the verifier
loops, still through the queue, which keeps the arrival times.

One run of a shuffled `single-reset` at `6856050` decided 100% in time at 1,000,000/s (p99.9 39 ms) and at 2,000,000/s (125 ms).
The gain of spreading was not timed apart from that of the partitioned verifier.

## Version 2

A version 1 client may reject an undefined flag or reason, so `leak_proven` could not be added silently. `HELLO` already carried a
version, and the server now answers with the lower of the two.

## An announcement has a request id as well as a route id

With the route id alone, the result for an old path can cross a new announcement of the same route on the wire, and the
client would take it as the new path's verdict. So each announcement has its own request id, and one that is replaced
before its verdict gets an explicit refusal. The client numbers requests consecutively, which makes its pending table a
ring with the oldest request at the head. Timeouts count 50 ms ticks and not clock time, so a paused client does not
expire results that are waiting in its socket.

## Overload

This rule has since given way to the verifier's admission controller, which gets each batch's arrival time.

Backpressure alone makes every update late under lasting overload. Each verifier loop's queue therefore refuses a batch
that has waited 200 ms, and one that has waited 50 ms once the queue has not been empty for a second. A single low
threshold would refuse updates after any GC pause. The queue is drained in 2 ms slices, scheduled so that the loop polls
its sockets between them; otherwise the answers that admitted updates wait for would queue behind new updates.

## The load generator was the slow part of a replay

`replay` of 3,600,000 updates at 600,000/s against warm hosts (2,000 networks, 2 hosts, load average 50 to 85 on 32
cores from other builds, runs alternated):

| Generator | Decided within 200 ms | p99.9 |
|---|---|---|
| Cold, records on the heap | 88.5%, 78.6%, 88.6% | 345, 481, 312 ms |
| 2 s against a private verifier first, records off the heap | 100%, 100% | 49, 83 ms |

In the two cold runs that were broken down by time, every miss was in the first two seconds, while the generator ran in
the interpreter. The heap records had also caused GC pauses of 41 and 66 ms. The two changes were not timed separately.
The generator wakes once a millisecond, and that wait counts as latency.

`verify --input` with JSON in and out took 6.6 s and 9.5 s for 1,000,000 routes on the same overloaded machine, start-up
included. Its profile was JSON parsing on one thread and JSON formatting on another.

## Frames in one array

The server accumulated its decrypted input in a buffer that grew for a whole read loop, and both sides made a checked call on it for each field. Each TLS record is now
parsed in an array of its thread, and a verifier loop copies a batch in one call. The client's pending requests are primitive, which removes a barrier of the collector
for each, and it flushes once for a burst.

One profiled `mass-reset` of 1,200,000 updates on one host each, beside other builds. The second also had one generator thread in place of two, so neither gain is isolated.

| µs an update | Before | After |
|---|---|---|
| Stream threads | 1.38, with 3,159 page faults; 0.64 in a second phase without the profiler | 0.71, with 62 |
| Load generator's threads | 1.88 | 1.16 |

Over three quarters of what remains in the stream threads are TLS, the kernel and wake-ups.
