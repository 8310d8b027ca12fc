# Strict mode admitted every route while its host lacked the enforcement settings.

Found by a model, which ran the reproductions of earlier releases' bugs again. A node that restarted without the log made BIRD install 100 of 100 leaks.

**Cause.** A host without its current record forced the mode report-only, since its operator may have exempted any route. That is right for a router that fails open. In strict mode, report-only admits every route.

**Fix.** The rules are marked as suspended instead, and a strict session follows their last known mode.

**Cost.** A strict router misses an exemption or a change to report-only that its host has not seen, until the next sync.

**Test.** `StrictModeTest.suspendedRulesAdmitNeitherALeakNorARouteThatWasNotEvaluated`.
