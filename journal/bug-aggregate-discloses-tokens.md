# An FRR `as-set` aggregate disclosed the link tokens of every route inside it

A model found it while testing 863cd0c4 on FRR 8.4.4 and 10.3; 0.3.0 has it too. A provider that never got a peer's route proved that peering with the aggregate's large communities.

**Cause.** FRR merges the communities of all covered paths into the aggregate, and nothing deleted the tokens.

**Fix.** `HOPPROOF-AGGREGATE` deletes the tokens of every ASN, since either end's token proves a peering. For an aggregate without that map, eBGP and iBGP export delete them from any path with an AS_SET.
Such a path is malformed, so no verifier needs them. Without an AS_SET, all routes inside have the aggregate's own path.

**Cost.** An aggregate with the map has only its export token, so a peering behind it stays unconfirmed. Export matches each AS path once more; not measured. Tokens that were disclosed work until a rotation.

**Test:** `FrrRecoveryTest.announcesAnAsSetAggregateWithoutTheLinkTokensOfItsRoutes`.
