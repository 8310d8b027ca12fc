# A host that one network had left never finished its upgrade

A model found it in 0.5.0. `backup` failed, the old keys stayed, and the node did not start on an empty `data/`.

**Cause.** The access file and the archive waited until the host was enrolled in every network of its old store.

**Fix.** The access file gets each network that has a record. The old files are archived once each has one, here or elsewhere. A revoked network's old data is its only state, so that stays, and `backup` leaves the network out with a warning.

**Tests.** `UpgradedHostTest`.
