# During the overlap of a token rotation, the previous tokens opened no sealed answer

A model found it, testing 72a28ff1.

- **Symptom.** After `tokens rotate`, with all of the network's hosts down, routes that still had the previous tokens were `unknown`.
- **Cause.** The bundle was sealed under the new key only.
- **Failed attempt (300b1649, undone).** The bundle repeated each answer under the previous key, and the overlap's end committed another epoch.
  Whenever that commit did not happen, [the previous tokens kept working](bug-previous-tokens-outlive-overlap.md).
- **Fix.** The repeated answers expire at the relay, so the overlap's end needs no host. One entry of the signed body holds the expiry and a secret mask, and the repeated answers lie under masked ids.
  After a miss, and only before the expiry, a relay looks again under the mask. A relay of 0.3.0 stores and forwards the bundle, but never finds those entries, and a host cannot ask it for them without the mask.
  So the bundle's version, the protocol and the verifier are unchanged.
- **Two bundles of one root.** A host of 0.3.0, or one past the overlap, builds the plain bundle. The larger one is the plain one, padding included, plus a half of equal size, so their difference shows no neighbor.
  Each key still comes from one token, subject and root, and so has one plaintext.
- **Rejected options.** A new bundle version would close the links of 0.3.0's relays. An expiry that verifiers check would not bind a member with a modified verifier.
- **Cost.** Twice the bundle for each epoch that starts in an overlap, and one more read for each missed lookup; not measured. Only a rotation without an overlap drops former neighbors,
  since a missing entry would show a token's holder that the link has ended. A rotation by 0.3.0 still drops them, and a later bundle of that overlap shows this.
  A dishonest relay can serve past the expiry, but only answers that the token could open before it.
- **Test.** `SealingTest.previousTokensOpenSealedAnswersDuringTheOverlap` and the six tests after it, and `RelayBundlesTest.servesExpiringEntriesOnlyBeforeTheirExpiry`.
