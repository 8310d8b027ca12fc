# BIRD 3 missed a change of the facts during a check

**Symptom.** An origin of 200,000 prefixes dropped its provider and listed it again at once. About 20,000 valid routes stayed denied, although BIRD had no fact left. A model found it on the running system.

**Cause.** BIRD 3.1.8 does not return to the routes that a running check of its table has passed. That is inferred from its behavior.

**Fix.** A lasting [mismatch](filter-repair.md) at a router adds a pattern of two reserved ASNs to its RTR records, or removes it, which starts a new check. The routes stay wrong for at least 10 s. A Cache Reset was not tried, since it changes no record. To show the fault in BIRD alone, withdraw an ASPA record while the check that its announcement began is running.

**Test.** `RtrRechecksTest`.
