# `move` from an outdated backup stopped the only hosts that had the commitment

A model found it, testing 1ca710b6.

- **Symptom.** No host was `ready`, and a newer backup from the old host was outdated too.
- **Cause.** The new host bound itself without checking that it could open the root.
- **Fix.** It stays unbound and `commitment_lost`. It takes over after a newer backup, `policy set` or `rotate all`.
- **Cost.** None.
- **Test.** `MissingCommitmentTest.moveFromAnOutdatedBackupStopsNoHostUntilThePolicyIsSet`.
