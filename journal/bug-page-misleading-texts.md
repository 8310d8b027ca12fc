# Six texts of the page were misleading.

Found by a model, testing 0.5.0 in Chromium. A route named a leaker in red that its incident doubted. An empty form left "Saved the exemption" as its reply. A non-ASCII credential counted as none. A filter without a match said "No incident". A lost session had no protocol. "State" wrapped beside a long error.

**Cause.** Each text ignored one of its inputs, and a row's name could shrink.

**Fix.** A route names each policy that may omit a provider, the others name their case, and a name keeps its width.

**Cost.** None known.

**Test.** In `PageStateTest`: `aRouteNamesThePolicyThatMayOmitAProvider`, `anEmptyFormIsNotReportedAsSaved`, `aNonAsciiCredentialIsNotReportedAsMissing`, `aFilterWithoutAMatchDoesNotDenyAllIncidents` and `aLongValueDoesNotWrapItsName`. The first test of `PageTest` has the protocol.
