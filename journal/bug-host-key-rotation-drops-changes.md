# Rotating one host's key dropped the changes that its partner had acknowledged meanwhile

A model found it, testing 1ca710b6.

- **Symptom.** After `move` on one of two hosts, the network had lost a customer and enforced again.
- **Cause.** `move` discarded the only key that the partner accepted, and the host took over without its copy.
- **Fix.** The old key stays until the move is finished, and the start fetches the enforcement settings with it. The host takes over only once it has the copy of a host
  of the [in-sync set](in-sync-set.md), and decides routes only once it has fetched that copy again after the takeover.
- **Failed attempt.** One fetch before the start missed a partner that was down, and a change in the seconds before the takeover.
- **Remains.** `move --as` has no key that the other hosts accept, so it depends on its backup [like an only host](bug-old-disk-drops-customers.md).
- **Cost.** If no such host replies, the move waits for one, or for `policy set` with all three lists.
- **Test.** `MoveDataLossTest` and `MoveFileTest`.
