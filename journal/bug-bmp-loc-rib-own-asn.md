# Over BMP, every eBGP route of FRR 10.3's Loc-RIB was malformed, and no leak was listed

A model found it while testing 6701a469. Release 0.3.0 has it too.

**Cause.** FRR puts its own ASN before the path in a Loc-RIB too, and the node removed it only for external peers.

**Fix.** The node removes it from every route. An internal route with no other ASN gets no verdict.

**Cost.** None. **Test:** `BmpSessionTest.removesTheOwnAsnFromTheRoutesOfALocRibAndOfAnInternalPeer`.
