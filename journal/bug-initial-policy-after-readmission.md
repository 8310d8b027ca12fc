# The policy of init was never committed after a readmission

A model found it in 0.5.0: the new host stayed in `commitment_lost`.

**Cause.** The last epoch survives a revocation, and the first record's epoch 0 was compared with it.

**Fix.** An admission with the same keys keeps the register. So if there is neither a register nor a root, the earlier epochs belong to other keys, and a first record ignores them.

**Tests.** `ReadmissionTest`.
