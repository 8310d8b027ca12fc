# `rotate keys` beside a policy change broke a network's live peerings until a restart

A model found it in 0.5.0. It also showed without a fault, at the 27th rotation.

**Cause.** A host learns a rotation from the directory and from its record, in two steps. A tree that was built between them had pair secrets from the old key, filed under the new directory, and each later epoch copied them.

**Fix.** The claims record the private keys that derived them. A secret is carried over, and a refresh skipped, only under the same keys.

**Test.** `CommittedPolicyTest` mixes keys and directories in seeded orders, and compares with a fresh tree.
