# `rotate keys` during an unfinished rotation reported new keys and kept the old ones

A model found it, testing 72a28ff1.

- **Symptom.** After the committer died during a rotation and was removed, the next rotation left the keys that its disk held.
- **Cause.** The request was a no-op while next keys were set, and no standby finished a rotation.
- **Fix.** The request first has the unfinished keys published, and then replaces them. A standby takes over a rotation whose committer has been unreachable for 20 s.
- **Cost.** That takeover is one log entry.
- **Test.** `QueuedRequestTest`.
