# After a forced recovery, the standby of a network without a policy waited without end for its lost first host

A model found it on real processes at a49c5a72: the standby stayed `starting`, and `standby remove` and `policy set` timed out.

- **Cause.** The recovery had lost both bindings, so the network looked like [a new one, whose first host binds first](bug-standby-commits-new-network.md).
- **Fix.** A standby whose secrets are ahead of the log does not wait. `standby add` makes them so; only a lab provisions a standby without it.
- **Cost.** None.
- **Test.** `FirstBindingTest.standbyOfANetworkThatHasRunDoesNotWaitForTheFirstListedHost`.
