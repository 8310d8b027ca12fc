# Over BMP, a leaker could make the node list its leak as rejected

A model found it while testing 0.5.0. The leak had the community `ASN:7909:13`, which no vendor's file deletes. A filter without effect then caused no warning.

**Cause.** The node trusted that tag after the import policy, also where the route had it as received.

**Fix.** Such a tag does not count, and the route is accepted. The shipped files for the vendors report both states, and reject a leak without a tag.

**Open.** Those files still pass on forged tokens and control communities. No vendor's parser was at hand to check a rule that deletes them. `filters/vendor_files_keep_forged_tokens.py` checks their text for one.

**Test:** `BmpSessionTest.aTagThatTheNeighborHasSentShowsNoDenial`.
