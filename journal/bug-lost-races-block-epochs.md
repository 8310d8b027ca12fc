# Two lost races blocked every change of providers and peers for 60 s

A model found it in 0.5.0, without any fault: one host took changes of customers while the other changed a peer. It also found that one of three concurrent epochs always failed,
and that an epoch without a relay made `enforcement mode` wait and fail.

**Cause.** Each attempt drew a new seed, and so offered a new bundle. A relay kept two bundles ahead of their root for 60 s and refused further ones. The write that awaited its bundle held all other changes.

**Invariant.** With a log and a relay up, every change commits, and fails only for its own cause.

**Fix.**
- An attempt keeps the planned commitment while the epoch, the input hash and the recomputed root are equal, so a seed never serves two trees.
- A relay keeps one bundle ahead for each possible host, and an offer of the network's own host displaces the oldest. Another relay's offer displaces none, since it may be a replay.
- After 250 ms a write that awaits its bundle is suspended. Changes that need no bundle are then written without it, and its failure fails only those that need one.
  Another epoch ends the suspension. After the bundle is stored, the suspended changes go first.

**Wrong first version.** It planned all queued changes after a suspension. A stream of peer changes at a hub with slow bundles would then have needed a new bundle each time, and committed none.

**Regressions that a model found.** Any forced request ended the suspension, and so committed an unforced epoch without a relay; now only one that needs a bundle itself does.
A planned commitment outlasted its failed request, so a later epoch lacked new customers; now it serves only the requests that it was planned for.

**Cost.** A relay holds up to one more bundle for each network. An epoch whose bundle takes over 250 ms is signed and encrypted twice. A customer that is added during a race gets its sealed answer with the next epoch, as after it.

**Tests.** `LostRaceTest`, `BundleReplicatorTest.abandonedBundlesNeverKeepOutAHostsNextOne`.
