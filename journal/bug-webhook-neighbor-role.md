# Webhook notifications stated the verifier's relationship with its neighbor.

Found by a model, testing 72a28ff1: `neighbor_role` stood beside the neighbor's ASN, which the shipped router configurations always cause.

**Cause.** The body kept the whole example route.

**Fix.** The role is removed. A receiver that needs it can read the incident from the API.

**Cost.** A notification no longer has `neighbor_role`.

**Test.** `LeakTrackerTest.notifiesOnceForAnIncidentThatFlapsAndOutlastsARestart`.
