# Revoked tokens still opened sealed answers if the rotating host lacked the current commitment

Several models found it independently, testing 72a28ff1.

- **Symptom.** 35 s after `tokens rotate --overlap 0` on a standby that was behind, or `rotate all` on an old backup, an old token proved a peering.
- **Cause.** A missing tree counted as "no bundle to revoke".
- **Fix.** The host asks the others for the commitment, and refuses the change if one is unreachable. If no host has it, and for `rotate all`, it appends a random root before the sequence number. Relays and verifiers drop the bundle of a replaced root.
- **Cost.** After that root the network gives no sealed answers either, until `policy set`.
- **Test.** `MissingCommitmentTest`.
