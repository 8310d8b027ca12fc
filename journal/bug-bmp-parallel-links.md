# Over BMP the failure of one unnumbered link ended the leaks of a parallel link

A model found it while testing the fixes of 0.4.0 on real processes. No release has it.

**Cause.** [An earlier fix](bug-bmp-interface-down.md) ended every peer that a Peer Down without an address matched, and FRR does not repeat the remaining routes.

**Fix.** If several peers match, the node closes the session. **Cost.** The router sends its table again. **Test:** `BmpSessionTest.aPeerDownThatMatchesParallelLinksEndsTheSession`.
