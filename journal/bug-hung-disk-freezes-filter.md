# A hung disk froze the import filter

**Found by** a model that froze a host's data disk. The next leak never reached the filter, `GET leaks` hung, and the status showed nothing of it.

**Cause.** The tracker's only thread wrote `incidents.db` and deleted evidence files.

**Fix.** `IncidentWriter` has a thread, one write of up to 1,000 incidents in flight, and a queue with each incident once. The tracker's thread never waits. Filters and counts do not depend on the write. Listings, events and the webhook show incident ids, so their results are withheld until the save, for at most 5 s. A write that fails or takes 5 s is a warning in the status, and nothing waits while it lasts. A stop gives a write 30 s.

`CacheWriter`'s design, in which the caller waits with a timeout, was not used: a slow disk would delay every filter by one write.

**Cost.** With a hung disk an incident is listed and notified unsaved, so a crash can give its id to another. The webhook's key and the evidence file's name also have the start, and stay distinct.

**Test.** `HungDiskTest` blocks the write with another connection's lock. The second leak was not counted before.
