# Over BMP the second of two neighbors with one link-local address got no verdicts

A model found it while testing 72a28ff1 on real routers. Its routes were compared with the first neighbor's ASN.

**Cause.** A peer was identified by its address alone. **Fix.** `PeerKey` of a link-local address includes the ASN and the router id. Parallel links to one router with one address remain one peer, since BMP names no interface.

**Cost.** None. **Test:** `BmpSessionTest.separatesNeighborsWithOneLinkLocalAddress`.
