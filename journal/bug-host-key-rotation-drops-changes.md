# Rotating one host's key dropped the changes that its partner had acknowledged meanwhile

A model found it, testing 1ca710b6.

- **Symptom.** After `move` on one of two hosts, the network had lost a customer and enforced again.
- **Cause.** `move` discarded the only key that the partner accepted, and the host took over without its copy.
- **Fix.** The old key stays until the next start, which first fetches customers and enforcement settings with it.
- **Remains.** A partner that is down then, or that takes a change in the seconds between the fetch and the takeover. The node logs the first case.
- **Cost.** That start waits for each partner, 1.5 s for a silent one.
- **Test.** `MoveFileTest`.
