# During the overlap of a token rotation, the previous tokens opened no sealed answer

A model found it, testing 72a28ff1.

- **Symptom.** After `tokens rotate`, with all of the network's hosts down, routes that still had the previous tokens were `unknown`.
- **Cause.** The bundle was sealed under the new key only.
- **Failed attempt (300b1649, undone).** The bundle repeated each answer under the previous key, and the overlap's end committed another epoch.
  Whenever that commit did not happen, [the previous tokens kept working](bug-previous-tokens-outlive-overlap.md).
- **Second attempt (7557c2ac, replaced).** A doubled bundle held the repeated answers beside a signed expiry. [It could cost the current tokens their bundle](bug-overlap-bundle-exceeds-relay-limit.md).
- **Fix.** The repeated answers form a second bundle whose signed body holds an expiry. Relays end it by their own clocks, so the overlap's end needs no host, and the verifier is unchanged.
  It has the main bundle's size and its own padding, so the two show no neighbor. Each key still comes from one token, subject and root, and so has one plaintext.
- **Rejected options.** A new bundle version would close the links of 0.3.0's relays. An expiry that verifiers check would not bind a member with a modified verifier.
- **Cost.** A second bundle during an overlap, and one more map lookup for each missed lookup; not measured. Only a rotation without an overlap drops former neighbors,
  since a missing entry would show a token's holder that the link has ended. A rotation by 0.3.0 still drops them, and a later bundle of that overlap shows this.
  A dishonest relay can serve past the expiry, but only answers that the token could open before it.
- **Test.** `SealingTest.previousTokensOpenSealedAnswersDuringTheOverlap` and the six tests after it, and `RelayBundlesTest.servesExpiringEntriesOnlyBeforeTheirExpiry`.
