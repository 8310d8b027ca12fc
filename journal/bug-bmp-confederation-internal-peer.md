# Over BMP, an iBGP peer in a confederation was taken for a route server

A model found it while testing 6701a469 on FRR 8.4.4 and 10.3. Valid routes were `role_conflict`, and `policy suggest` made customers peers. Release 0.3.0 has it too.

**Cause.** A peer was internal only if it had the network's ASN. **Fix.** It also is if it has the ASN of the router's own OPEN.

**Cost.** None. **Test:** `BmpSessionTest.aPeerWithTheRoutersConfederationMemberAsnIsInternal`.
