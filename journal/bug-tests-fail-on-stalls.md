# A stalled process failed `BenchTest` and `StandbyLabTest` without a product bug

A model found both by reading the tests of 72a28ff1, and another showed them with pauses of 400 ms about once a second.

**`BenchTest`** allows 0.1% of the questions to reach provers. A lookup at a relay that stalls for 80 ms becomes a live question by design, and with both relays paused 1,371 of 2,090 did.
Its lab now runs with lookups that never time out. The limit is unchanged, and the relays must also answer 99.9% of the questions. `SealedAnswersTest` and `LookupOverloadTest` cover the timeout.
It passed with the same pauses.

**`StandbyLabTest`** repeated only `timeout` and `overloaded`. A host that is silent for 250 ms counts as down, so a stall of the surviving host during a restart gives `unreachable`: 3 of 3 runs failed.
That silence is longer than the deadline, so a timeout comes first. The test now repeats `unreachable` only after a timeout of the same update, and passed 2 of 2 runs.
A failover that is missing still fails it: a killed host gives `unreachable` at once, and the tests of a paused or isolated host keep the fault until the route is valid.

**No bug:** the 390 to 400 answers of `RelayBenchCommandTest` are the questions offered, which no stall changes.

A lab takes a process under SIGSTOP for one that it paused itself, and reads no counters from it. Such a pause can still fail these tests, where a lack of CPU cannot.

**Cost.** None in the product.
