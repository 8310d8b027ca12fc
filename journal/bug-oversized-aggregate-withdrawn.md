# A rejection withdrew an aggregate without `HOPPROOF-AGGREGATE` that had inherited thousands of link tokens

A model found it while testing 504011a1 on FRR 8.4.4 and 10.3. The routes inside it had 5,800 tokens, and the node did not alert.

**Cause.** The maps toward the node kept the tokens. The aggregate did not fit into an UPDATE, so the node never applied the [fallback](bug-as-set-aggregate.md).

**Fix.** `HOPPROOF-MARK-ORIGINATED` deletes the tokens of each route that it marks. The node gives an own aggregate no verdict, so it needs none. With 5,800 tokens the aggregate then stayed and the node alerted, on both versions.

**Cost.** The maps toward iBGP call it too, so other routers announce such an aggregate with only their export token, even if its routes share one path.

**Test:** `FrrRecoveryTest.sendsAnAggregateWithoutAnAsSetOverIbgpWithoutLinkTokens` checks the deletion, not the size.
