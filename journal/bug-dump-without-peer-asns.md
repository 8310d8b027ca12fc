# A collector's dump with peers of AS 0 gave false leaks

Found by a model, with a dump as some GoBGP releases write it.

**Cause.** The probe skipped such peers, and an empty probe passed.

**Fix.** A dump is the verifier's own only if it names an external peer. Routes from iBGP peers are recognized without the probe, as before.

**Tests.** `TableDumpProbeTest.dumpWhosePeersHaveNoAsnIsNotOwn`, `VerifyCommandTest.tableDumpThatNamesNoExternalPeerIsACollectors`.
