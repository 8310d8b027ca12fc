# Over BMP no leak of an FRR neighbor with `local-as` was reported

A model found it while testing 72a28ff1 on real routers. Every route of the neighbor was `malformed_path`.

**Cause.** Only the network's own ASN was removed from the start of a path. **Fix.** The ASN of the router's OPEN in the Peer Up is removed too.

**Cost.** None. **Test:** `BmpSessionTest.removesTheLocalAsnOfTheSession`.
