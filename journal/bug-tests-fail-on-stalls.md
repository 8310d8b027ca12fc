# A stalled process fails `BenchTest` and `StandbyLabTest` without a product bug (open)

A model found both by reading the tests of 72a28ff1, and another showed them with pauses of 400 ms about once a second. Neither was seen to fail without such pauses.

**`BenchTest`** allows 0.1% of the questions to reach provers. A lookup at a relay that stalls for 80 ms becomes a live question by design, and with both relays paused 1,371 of 2,090 did.
Tried: a lab whose lookups never time out. It passed with the pauses, but could no longer detect a spurious timeout.

**`StandbyLabTest`** repeats only `timeout` and `overloaded`. A host that is silent for 250 ms counts as down, so a stall of the surviving host during a restart gives `unreachable`: 3 of 3 runs failed.
Tried: repeating `unreachable` after a timeout of the same update. It passed 2 of 2 runs, but could hide a slow failover.

A model that wrote neither change judged both weaker than the old tests, so both were undone.

**No bug:** the 390 to 400 answers of `RelayBenchCommandTest` are the questions offered, which no stall changes.

A lab takes a process under SIGSTOP for one that it paused itself, and reads no counters from it. Such a pause can also fail these tests, where a lack of CPU cannot.
