# A provider in use could be removed while a router sent its table

Found by a model: in the 6 s after a session's start, the removal of a provider whose default route had not arrived yet was acknowledged.

**Cause.** The gate asked only whether the session was established.

**Fix.** A router's status says whether its table is absent, loading or complete. `FirstTable` takes it for complete at End-of-RIB, once the verifier has every route. The gate reads that state before and after its scans.
A loading table refuses the removal of a provider, a new peer or customer, and a first policy. A session that only receives verdicts has no table.

BMP marks the end of each peer's table and not of all, and some BGP speakers mark none. Their table is complete once it has not grown for 5 s. A router that offers the marker and omits it gets 60 s.
A router without a marker that pauses for over 5 s within its table can therefore still pass the gate.

**Cost.** Those changes need a retry or `--force` while a table loads, and for 5 s more with BMP.

**Tests.** `BgpSessionTest.tableIsCompleteAfterEachEndOfRibAndTheVerdicts`, `FirstTableTest`, `ChangeCheckTest`.
