# A public ASPA record kept rejecting a new member's route if the same sync also brought a revocation

A model found it, testing 72a28ff1, by pausing a verifier during an admission and a revocation.

**Cause.** Watched routes noticed an admission only by the number of members, which the revocation kept equal.

**Fix.** The directory has a column of membership, and `findChangedAsns` compares it. Only the paths through the new member are now
evaluated again, and not all.

**Cost.** 4 bytes for each listed ASN in memory. No stored format changes.

**Test.** `StaleResultTest.publicRecordStopsCountingWhenOneSyncAdmitsItsNetworkAndRevokesAnother`.
