# A queued rotation was deleted without effect after a later request on another host

Several models found it independently, testing 72a28ff1.

- **Symptom.** `rotate credential` on a stopped host, or `rotate keys` on one without the log, exited with 0 and never applied.
- **Cause.** The secrets held one time for the requests of all hosts, and every request up to that time counted as done.
- **Fix.** Each request has an id, a hash of its time and content. The secrets hold the ids of all applied requests. This version never raises the old time, so a host of 0.3.0 keeps its queue.
- **Second fix.** A copy from a host of 0.3.0 lacks the ids, so an old disk repeated its request. The low half of the sequence number, which was random, is now a hash of the id. A host with a standby looks for that hash in the log's history before it runs a request that was queued at its start.
- **Rejected.** A marker in the local queue alone cannot show, on an old disk, that the request has run. Dropping the queue of an old disk loses a rotation that was queued after the restore.
- **Remains.** A request that 0.3.0 itself ran left no id anywhere, so a disk that 0.3.0 wrote with that request in its queue can repeat it.
- **Cost.** Store version 4 and a third format between hosts, which they negotiate with one more call for each start. 8 bytes for each request. A request that was queued on a stopped host with a standby waits for a read of the whole history; not measured.
- **Test.** `QueuedRequestTest`, `RepeatedRequestTest`.
