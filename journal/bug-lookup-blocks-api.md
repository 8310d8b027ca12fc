# Four bad look-ups with the router credential blocked the operator's API for minutes.

Found by a model, testing 72a28ff1, with a number of 250,000 digits.

**Cause.** A pattern backtracked quadratically, on four threads that all credentials shared.

**Fix.** Each kind of credential has its own handler and batch threads (`WorkerPools`). Reading every pattern, and timing about 23,000 repeated inputs at two lengths, gave
eight more slow lines; those patterns are linear now. A look-up also stops after 32 records, since one RIS Live message could repeat a long path for thousands of prefixes.

**Cost.** Up to 14 more threads, started on demand.

**Tests.** `HttpLimitsTest.slowHandlersOfTheRouterCredentialDelayNoOtherCredential`, `MisreadRouteTest.readsALongLineInLinearTime`.
