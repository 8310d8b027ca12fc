# `move` with a damaged host key took back a departed network

A model found it while testing the fix that made commands read every `recovery-ASN.key`. The network's own host became `moved`.

**Cause.** Without its host key, `move` cannot ask which networks list the host, and takes each that a recovery key opens. A departure by `backup --as` leaves that network's key on the old host.

**Fix.** `move` reads `recovery-ASN.key` only with `--as`, as 0.5.0 does. It names each network that it has left alone.

**Cost.** After such a repair, each remaining network with a key of its own needs `move --as`.

**Test.** `SharedHostTest.moveWithADamagedHostKeyLeavesADepartedNetwork`.
