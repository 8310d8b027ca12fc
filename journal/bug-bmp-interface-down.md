# Over BMP the leaks of an unnumbered FRR neighbor stayed listed after its link failed

A model found it while testing the fixes of 0.4.0 on real routers. Release 0.3.0 has it too.

**Cause.** FRR clears the address before it sends Peer Down. **Fix.** A Peer Down without an address ends the link-local peer with its ASN and router id.

**Cost.** None, except with [parallel links](bug-bmp-parallel-links.md). **Test:** `BmpSessionTest.aPeerDownWithoutAnAddressEndsTheLinkLocalPeerWithItsAsnAndRouterId`.
