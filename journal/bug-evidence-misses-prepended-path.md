# A request for a listed leak's evidence missed its link tokens if the path had prepends

A model found it, testing cbf0f19c: the path as the router shows it gave `unknown`, and the listed one gave proofs. No release has [that lookup](bug-page-evidence-sealed.md).

**Cause.** A leak is listed without prepends, and the request's path was compared as it came.

**Fix.** Both paths are normalized first. No cost beyond that.

**Test.** `HttpLeakTest.provesAListedLeakWithItsRoutesTokensWhenOnlySealedAnswersAreAvailable`.
