# Nothing reported expired link tokens

**Symptom.** A router kept its tokens past a rotation's overlap. A customer's verdict became `peering_unconfirmed`, without a warning at the node. A model found it on the running system.

**Cause.** The node checked only the marker of a community, once, when it decoded the attributes.

**Fix.** A BGP session counts its routes for each neighbor and token, and the status checks each token against the current key and that of an overlap. It costs 8 bytes for each set of attributes, and an increment for each route; the effect on the rate of updates was not measured. BMP sessions still count no missing tokens, since their routes are usually those before the import policy.

**Test.** `ImportTokensTest`, `FilterRepairTest.aRestartedNodeReportsAMissingWatcherAndExpiredTokens`.
