# `rotate` and `standby` gave no warning when their change was on one disk

A model found it, testing 72a28ff1.

- **Symptom.** With the standby down, a new signing key was on one disk, and the command said nothing.
- **Cause.** These commands talk to the node through the store, which held no replication state.
- **Fix.** The node waits for the copies before it deletes a request, and stores the outcome. The commands warn, and their JSON has `replicated`.
- **Cost.** The commands wait as other changes do: 1 s for a host that is down.
- **Test.** `QueuedRequestTest.recordsWhetherTheOtherHostsHaveAFinishedRequest`.
