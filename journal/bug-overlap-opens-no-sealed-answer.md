# During the overlap of a token rotation, the previous tokens opened no sealed answer

A model found it, testing 72a28ff1.

- **Symptom.** After `tokens rotate`, with the node down, routes that still had the previous tokens were `unknown`.
- **Cause.** The bundle was sealed under the new key only.
- **Fix.** A commitment that is made during an overlap is due for replacement by its end, and its bundle repeats each answer under the previous key.
  From then on it counts as revoked, so a standby replaces it if the committer is down. Former neighbors stay, because a missing entry would show a token's holder that the link has ended.
- **Two bundles of one root.** Their difference could show neighbors, and 0.3.0 builds only the plain one. So the larger bundle is the plain one, padding included, plus a half of equal size.
  That needs no stored field and no check of versions, and the size falls back after the overlap.
- **Rejected options.** The previous key in the stored commitment would need a new format and new derived seeds. Keeping the old bundle until the overlap ends would fail the new tokens instead.
- **Cost.** Twice the bundle during an overlap, and one more epoch; not measured. A bundle of 32,768 entries cannot double. If all hosts are down when the overlap ends,
  the previous tokens open that epoch's answers, which they could already read, until one returns. Only a rotation without an overlap drops former neighbors.
- **Test.** `SealingTest.previousTokensOpenSealedAnswersUntilTheOverlapEnds`, `.restoredHostEndsAnOverlapThatALaterEpochHadSealed` and `.bundleOfAnOverlapHoldsEveryEntryOfTheBundleWithoutIt`.
