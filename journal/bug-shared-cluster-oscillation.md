# FRR routers with one cluster id flapped a prefix without end, and announced its leaks

A model found it while testing 392c8abd: a customer got 128 route changes in 20 s, while no neighbor sent anything. It was in no release.

**Cause.** A router kept its leak while it had the other router's, [so as not to lose the prefix](bug-shared-cluster-id.md). It then announced its own, the other router selected that and withdrew its leak, and the condition ended.

**Fix.** That is undone. The decision depended on iBGP routes that it changed itself; a leak is now rejected whatever the cluster ids are.

**Cost.** The second router again has no route for such a prefix, as in 0.3.0.

**Test:** `AlternativesTest.aRejectionStaysWhenAnotherFrrRouterSharesTheClusterId`.
