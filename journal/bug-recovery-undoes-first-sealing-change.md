# A forced recovery undid `sealing disable` of a network that had never changed the policy of `init --policy`.

A model found it, testing ff77d149. It took a lost takeover as well. Version 0.3.0 has it too.

**Cause.** A host recorded a root as logged only if its commitment had edits of customers, which none has before the first change of the policy.
The lost commitment then passed for an unacknowledged one.

**Fix.** A host records every logged root. That costs one more write of the store after each epoch of such a network; not measured.

**Test.** `LostSealingChangeTest`.
