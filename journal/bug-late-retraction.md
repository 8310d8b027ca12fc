# In a large table with a stopped node on the paths, an outdated `leak_proven` lasted 38 s

A model found it, testing 72a28ff1, with 3,000,000 watched paths on two threads.

**Causes.** An old leak outlasted a refresh whenever any answer was missing, even one that the leak had never cited. The scan that ended it
started only at the expiry, after 23.5 s, and was held to about a third of its event loop. A change also waited for the whole scan of an earlier one.

**Fix.** A path keeps the set of ends that its leak cites, and the leak ends once all of them have answered again. For a witness that
changes and stays silent, the expiry moves forward by the expected time of a scan. Scans share one cursor that wraps, so a change
joins a running scan within 2 s. A scan that has run for 3 s gets slices of 4 ms in place of 0.3 ms.

**Cost.** During such a scan new updates wait up to 4 ms longer. In a large table a failed refresh turns a verdict `unknown` sooner.
A table whose affected paths take one event loop over about 25 s to evaluate and push still misses the bound.

**Tests.** `StaleResultTest.scanOfASlowEventLoopRetractsEveryLeakInTime`, whose clock advances with the work, and
`leakEndsAtOnceWhenItsWitnessAnswersOtherwiseWhileAnotherNetworkIsDown`.
