# A relay never got a bundle whose download had once timed out

A model found it with two of eight relays stopped for 95% of the time. In two starts one of them lacked one or two of 8,000 bundles until the lab gave up, although seven relays offered them.

**Cause.** After a stall, a relay repeats a download from where it stopped, perhaps at the same source. A late reply to an earlier read then answers the new read of that chunk, ahead of the chunks before it, and is dropped.
The download had then requested everything and awaited nothing, so no deadline applied. That network's lookups missed at that relay until its next epoch.

**Fix.** An incomplete download with nothing to request or await fails, and its fetch chooses a source again.

**Test.** `BundleReplicatorTest.downloadWhoseChunksArriveOutOfOrderIsRepeated`, which did not end in 300 s of virtual time before.
Five further starts with the stopped relays were all complete.
