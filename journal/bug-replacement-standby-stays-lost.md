# A standby that replaced a failed host stayed `ledger_lost` after that host was removed.

- **Found** by a model, testing afcdde39. After `standby add` and then `standby remove` of the failed host, the new standby answered no question without a token.
- **Cause:** `Limiter` compared the number of snapshots with the number of hosts only when a snapshot arrived.
- **Fix:** A removal compares them too. The standby keeps only the part of the limit that the hosts which replied gave up, since the silent one may have paid the rest.
- **Cost:** The standby starts with two thirds of its share spent.
- **Test:** `ShareChangeTest.aReplacementInheritsOnceTheFailedHostIsRemoved`.
