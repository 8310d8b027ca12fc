# An old disk ran a queued `rotate all` again, which revived a replaced credential

A model found it, testing 72a28ff1.

- **Symptom.** A copy of the disk from between the command and the start of the node undid later rotations and blocks, and evicted the standby.
- **Cause.** Outdated secrets accepted any queued revocation, although they cannot show that it has run.
- **Fix.** They accept one that arrives while the node runs. On a stopped node, the command reads the log's security sequence number, and the request replaces outdated secrets only while the log holds that number.
- **Cost.** On a stopped node, `rotate all` contacts the log. Without it the command warns, and repairs no outdated secrets. A revocation that 0.3.0 queued on outdated secrets must be repeated.
- **Test.** `QueuedRequestTest.oldDiskDoesNotRepeatARevocation`.
