# A node discarded its compiled network code at the end of its warm-up, so its first traffic was slow

A model found it while looking for a cause of the p99.9 of 114 to 140 ms in [performance-0.4.0.md](performance-0.4.0.md). No release has it: it came with [bug-descriptor-exhaustion.md](bug-descriptor-exhaustion.md).

**Cause.** That fix gave every connection that fails at once an `EmbeddedChannel`. The warm-up's last connection is such a one, because its transport is closing.
Loading the class adds subclasses of Netty's channel, pipeline and event loop, so the JVM discards the code that assumed there were none.
A log of compilations showed `SslHandler.wrap`, `Link.channelRead` and `ScheduledFutureTask.run` among the discarded methods. The first real traffic had to compile them again.

**Fix.** Only a failure to open a socket gets that channel. Other failures keep their own socket, as in 0.3.0.

**Result.** The class was loaded in 3 of 3 hosts before, and in 0 of 2 now. The p99.9 fell only to 69 to 82 ms, against 13 to 16 with 0.3.0, so there is a further cause, which is not known.

**Not ruled out.** The lookup window, which late results no longer open, and code of the verdict path that the warm-up does not reach: the hosts still compile for about a second longer.

**Cost.** None. A node that runs out of descriptors still loads the class once.

**Test.** `TransportTest.connectOnAClosedTransportFailsWithItsOwnSocket`.
