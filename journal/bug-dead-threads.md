# A thread or periodic task that failed stayed dead, often without a log line and with a healthy status

A model found it by reading 72a28ff1. No ordinary trigger is known besides a lack of file descriptors.

**Cause.** An executor cancels a periodic task that throws, and tells only its future. Nothing watched the dedicated threads or the event loops.

**Fix.** `TaskGuard` wraps both kinds. A periodic task logs an exception or a lack of direct memory, and runs again. Any other error, and the failure of a
dedicated thread or an event loop, halts a daemon with status 1.

**Rejected.** A default handler for all threads would also halt for an exception in a pool's worker, which a client might cause and which the pool survives.

**Cost.** A daemon restarts where it used to run on in part.

**Tests.** `TaskGuardTest` covers the wrapper, and kills a thread and an event loop of a process. `ReconnectionTest` plants a failure in the ticks of a relay and of a host.
For the other tasks, `ArchitectureTest` checks that each method which schedules a periodic task also guards it.
