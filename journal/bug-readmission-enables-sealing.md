# A second admission undid `sealing disable`

Several models found it independently, testing 72a28ff1.

- **Symptom.** The first `policy set` afterwards sent a bundle to the relays.
- **Cause.** An empty root counted as a new network.
- **Fix.** The next commitment inherits from the last one before the revocation.
- **Second fix.** A host that had missed that commitment turned sealing off, because it copied only commitments whose root the log holds. It now copies the last one from the other hosts. If it reaches none, it still takes the choice that reveals least.
- **Cost.** None.
- **Test.** `ReadmissionTest.keepsTheChoiceOfSealing` and `hostThatMissedTheLastEpochKeepsTheChoiceOfSealing`.
