# Rotating a host's key took back a network that had moved away

A model found it, testing 6701a469.

- **Symptom.** After `move` on the former host of a network, that network's new host was `moved`.
- **Cause.** `move` requested a takeover of every network in the store, which keeps those that have left.
- **Fix.** On a host of several networks, `move` reads the log. If that binds any of them to this host, it leaves alone those that only other hosts run, and names them. A damaged `host.pem`, which made `move` fail, is now replaced; the profiles then identify the host.
- **Cost.** `move` of several networks needs the log, as the takeover does. A network that was restored onto a host that runs others needs `move --as`.
- **Tests.** `SharedHostTest.rotatingTheHostKeyLeavesADepartedNetwork` and `moveOfSeveralNetworksChangesNothingWithoutTheLog`.
