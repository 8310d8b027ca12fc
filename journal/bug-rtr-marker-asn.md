# A leak with AS4294967295 in its path passed BIRD 3's filter

A model found it while testing 0.5.0. The node proved the leak, and listed it as `still_in_use`.

**Cause.** That ASN is a marker in the RTR records, so they cannot hold a fact about it.

**Fix.** The import function for filters rejects every path with that ASN, which RFC 7300 reserves. Any other marker would have moved the gap to another ASN.

**Cost.** BIRD drops such a route also if it is no leak, and in the mode `report-only`.

**Test:** `UnusualRoutesTest.aLeakThroughTheLastAsnIsRemoved`.

A plain `reject` was not enough. With `import table on`, BIRD 3.1.8 keeps a rejected route, and offered it to the node's new ADD-PATH session, so the node listed it as `still_in_use`. The route now also gets `hopproof_denied`, which the export filters test.
