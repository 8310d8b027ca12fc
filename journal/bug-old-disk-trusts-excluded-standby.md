# A committer on an old disk or backup could take an excluded standby for current, and lose acknowledged changes of customers

A model found it by repeating `RestoredCommitterTest` on loaded cores at 863cd0c4, where one test failed in 20 of 200 runs. No release has it, and it was not shown on separate processes.

- **Symptom.** The committer decided routes from the standby's customers, without those that it had acknowledged after the exclusion.
- **Cause.** The first round finds the disk outdated, raises `minFence` and starts a search, and stores the set only afterwards. `CustomerSearch` read the stored `minFence` when it sent its calls.
  If the links to the other hosts existed by then, any reply counted as in sync. They are created while the trees are rebuilt.
- **Fix.** The search reads `minFence` after it has merged a reply, which follows that round.
- **Wrong guess.** That the standby held a change only as pending, so that the backup kept its restore mark. A trace of failing runs refuted it.
- **Cost.** None: such a host now stays `catching_up`, as it did when its first round came before the links.
- **Test.** `OutdatedCommitterTest.excludedStandbyConfirmsNoOldDiskInTheFirstRound`, which delays that round.
