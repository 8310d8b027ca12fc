# An incident's evidence file could say `valid` or `unknown`.

Found by a model, testing 72a28ff1 in Chromium. It showed after a policy change had ended the incident, and with the relays down.

**Cause.** The node keeps no proofs, so the page verifies the example again. It saved any result.

**Fix.** It saves a result only if that proves the incident's leaking link, and for an ended incident with the cited epochs. Otherwise it names the cause.

**Cost.** An incident whose epochs are replaced has no file. A leak that only link tokens prove had none either, until bug-page-evidence-sealed.md.

**Test.** `PageStateTest.savesNoEvidenceForAnIncidentWhoseEpochsAreReplaced`.
