# A repeated `standby add` listed two hosts at one address

A model found it, testing 72a28ff1.

- **Symptom.** While the log was down, the second command passed, and the network had a host that never starts.
- **Cause.** The address was compared only with the hosts in effect, not with those in the queue.
- **Fix.** The command checks the hosts that the queue will leave.
- **Cost.** None.
- **Test.** `QueuedStandbyTest`.
