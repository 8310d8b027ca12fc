# A log outage makes two hosts pay for one subject, if the standby runs 0.3.0 or the first host loses its disk

Open. A model found it, testing cd0233c6; 0.3.0 does not have it. The log paused for 5 s, three times, while a member repeated a question without a token. Three subjects cost 5 charges.
The budget closes earlier, and nothing more is disclosed.

**Cause** (by reading). A ledger's copy [omits the subject of a charge that the log has not confirmed](bug-refund-before-checkpoint.md), so the standby charges for the retry. A standby of 0.3.0 never refunds.
The copy does have the spent amount, so a first host that is restored from it keeps the charge without the subject, and no refund follows either.

**Why it stays.** With the subject in the copy, the standby answers for free, and nobody pays if the first host loses the charge: 9 subjects were answered on a budget of 8. That is worse.
A standby of 0.3.0 can only charge or answer for free. For the lost disk, the copy would have to omit the pending amount too; that was not built.

**Test.** `SharedBudgetTest.pendingChargeThatIsRestoredFromACopyCountsOnce`, an expected failure, shows the lost disk.
