# A revoked network kept its host's other networks in their restore

A model found it while testing [the fix of the loosened budget](bug-restore-loosens-budget.md). Long after the restore, a raise of `[budget]` became an override, which then hid `guess_limit = 0`.

**Cause.** `limits.restored` stood for the whole host, and stayed until every record had its limits. That of a revoked network never has.

**Fix.** The file lists the networks whose records have them, and no longer applies to those. The revoked one stays protected until its admission.
The node also checks when a network's status changes, since a record that already has the limits gets no write.

**Test.** `RemovedHostRestoreTest.revokedNetworkKeepsItsLimitsWithoutFreezingThoseOfTheOthers`.
