# Over BMP, a router that omits ADD-PATH identifiers causes missing and stale leaks (partly open)

A model found it while testing 72a28ff1 with GoBGP 3.10, which omits the identifiers from a session's first table and sends them in later updates. FRR 8.4.4 and 10.3 always omit them.

**Cause.** The node stored such routes under identifier 0, so they replaced each other and no later withdrawal matched.

**Fixed** (`UnidentifiedRoutes`): the node keeps every path of a peer's first pre-policy table. A prefix's paths end once there were as many withdrawals with unknown identifiers.
So GoBGP's leaks are no longer missing after a reconnection. The cost was not measured. Tests: `BmpSessionTest.routesWithoutPathIdentifiersEndWithAsManyUnknownIdentifiers`. It was also run with GoBGP, by a script that is not in the repository.

**Open,** because the messages lack the information:

| Case | Effect | Why no fix |
|---|---|---|
| GoBGP withdraws one of several paths of its first table, or replaces or repeats one | A leak can stay listed until the next session | The identifier was never stated, so a replacement has the same bytes as a second path; taking it for one would hide a present leak. Closing the session gives an exact table, but GoBGP reconnects only when it next has an update, and all leaks are missing until then |
| FRR, with several paths | The node has only the last one reported | Its table (`bmp_wrsync`) and its updates (`bmp_wrqueue`) carry only one path of a peer, and a replacement looks like a second path. The node recognizes FRR by its Initiation message, and keeps no further path |
| A first prefix list that is plausible both with and without identifiers | `PathIdDetector` can misread it | Both routers declare ADD-PATH in Peer Up, and the bytes are a valid message either way |

Tests: `BmpSessionTest.aWithdrawalEndsOneOfTwoPathsOfTheFirstTable`, `bmp_gobgp_replaced_route.py`, `bmp_frr10_add_path.py`.
