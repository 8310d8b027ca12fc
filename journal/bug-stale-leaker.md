# A watched route that stayed a leak kept its former leaker, so an incident blamed a cleared network and an exemption covered another's leak

Two models found it independently, testing 72a28ff1. After a policy change, `verify` named the new leaker, while `routes --leaks`,
the incident and the enforcement decision named the old one without end.

**Cause.** A route table reported a result only if one byte differed: verdict, reason and two flags. A second cause had the same effect:
an `invalid` result was never retried, although an answer that it lacked could show a further leaker.

**Fix.** A leaking path keeps a hash of its citations and one of its leaking hops. Other citations replace the listed leak, and other
leaking hops are also pushed to the router. An `invalid` result that lacks an answer is retried like an `unknown` one.

**Cost.** 12 bytes for each distinct path, of which 4 belong to bug-late-retraction.md, and two hashes for each evaluated leak. Speed not measured.
Stream clients get a `VERDICT_CHANGE` that repeats the verdict when only the leaker changes.

**Tests.** `StaleResultTest`, and `RandomChangeTest`, which compares watched results and listed leaks with requests that bypass the cache.
That test also showed that the end of a block took 31 s to reach a path with an unlisted ASN, since a refused own leaf was not asked for
again within 30 s. That time is now 20 s.
