# In FRR one rejection withdrew an aggregate with `matching-MED-only`

A model found it while testing the fixes of 0.4.0 on real routers. It showed once leaks inside `summary-only` aggregates were rejected.

**Cause.** FRR counts the rejection as a route of the aggregate, and it had no MED. **Fix.** A rejection has the MED of its leak.

**Cost.** Up to 7 bytes for each rejection. **Test:** `AlternativesTest.aRejectionHasTheDiscriminatorOfItsLeak`.
