# Over BMP, a router that omits ADD-PATH identifiers causes missing and stale leaks (partly open)

A model found it while testing 72a28ff1 with GoBGP 3.10, which omits the identifiers from a session's first table and sends them in later updates. FRR 8 always omits them.

**Cause.** The node stores such routes under identifier 0, so they replace each other and no later withdrawal matches.

**Fixed:** a withdrawal with an unknown identifier now removes the prefix's route without one, if the router sent only one. The node logs a warning for each affected peer. The cost was not measured.
Test: `BmpSessionTest.anUnknownPathIdentifierWithdrawsThePrefixsOnlyRouteWithoutOne`.

**Open:** of several paths without identifiers the node keeps the last, and a later announcement with an identifier does not replace it. Keeping all was not implemented: FRR's replacement of a path looks like GoBGP's second path,
and a withdrawal would not say which one ended. FRR 8 reports only a peer's first path in its updates. `PathIdDetector` can also misread a first message that fits both readings. Test: `gobgp_add_path_restart.py`.
