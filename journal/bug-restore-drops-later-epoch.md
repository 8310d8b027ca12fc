# `restore --replace` ended in `commitment_lost` if the node had committed by itself and then changed a customer after the backup.

A model found it, testing ff77d149. The same backup was `ready` on an empty disk.

**Cause.** The restore kept the replaced store's later changes of customers, but not its commitment. The customers are part of the seed of an
epoch that the node commits by itself, so the node could no longer derive the logged root.

**Fix.** The restore also keeps the replaced store's later commitments of the backup's providers and peers, under a void fence, so that none is appended again.
The log selects the current one by its root. There is no cost in speed or format.

**Test.** `RestoreReplaceTest.keepsAnEpochOfTheNodeThatPrecedesAChangeOfCustomers`.
