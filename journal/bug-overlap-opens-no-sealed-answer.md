# During the overlap of a token rotation, the previous tokens open no sealed answer

A model found it, testing 72a28ff1. **It is open.**

- **Symptom.** After `tokens rotate`, with all of the network's hosts down, routes that still have the previous tokens are `unknown`. Loading the new tokens into the routers ends that.
- **Cause.** The bundle is sealed under the new key only.
- **Failed attempt (300b1649, undone).** During an overlap the bundle repeated each answer under the previous key, and the overlap's end committed another epoch.
  Whenever that commit did not happen, [the previous tokens kept working](bug-previous-tokens-outlive-overlap.md), which is worse than an `unknown`.
  One part can be reused: the larger bundle was the plain one, padding included, plus a half of equal size, so that the difference between two bundles of one root showed no neighbor.
- **Rejected options.** The previous key in the stored commitment would need a new format and new derived seeds. Keeping the old bundle until the overlap ends would fail the new tokens instead.
- **What a fix needs.** A signed expiry on the previous key's entries, which relays and verifiers enforce without the network's hosts. Those of 0.3.0 know no expiry, so they must never get such entries.
  That is a new bundle format and a new feature of the relay protocol. It was not tried.
- **Test.** `SealingTest.previousTokensOpenSealedAnswersDuringTheOverlap`, expected to fail.
