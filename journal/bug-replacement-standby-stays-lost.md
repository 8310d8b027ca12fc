# A standby that replaced a failed host stayed `ledger_lost` after that host was removed.

- **Found** by a model, testing afcdde39. After `standby add` and then `standby remove` of the failed host, the new standby answered no question without a token.
- **Cause:** `Limiter` compared the number of snapshots with the number of hosts only when a snapshot arrived.
- **Fix:** A host that waits for its first account takes it from the ledgers that the others send after the removal. They count the failed host's share as if the waiting one had not been added yet, because it took nothing from that host.
- **Failed attempt:** At first the standby kept what the hosts that replied had given up. It then started with two thirds of its share spent, and one that first started after the removal let a sixth of the budget be spent again.
- **Cost:** A host that has no current account of a remaining partner forfeits a half at a removal, in place of a third.
- **Beside 0.3.0:** That version forfeits nothing at a removal, so the new standby refilled the removed host's share. It now also counts the charges that the ledgers list but that no remaining share covers. A charge that the removed host never copied is still missed.
- **Test:** `ShareChangeTest.aReplacementInheritsOnceTheFailedHostIsRemoved`, `.aReplacementBesideVersion030RefillsNothing` and `ForgottenChargeTest.replacementThatWasAddedBeforeTheRemovalGetsHalfOfWhatIsLeft`.
