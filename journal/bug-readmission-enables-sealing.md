# A second admission undid `sealing disable`

Several models found it independently, testing 72a28ff1.

- **Symptom.** The first `policy set` afterwards sent a bundle to the relays.
- **Cause.** An empty root counted as a new network.
- **Fix.** The next commitment inherits from the last one before the revocation.
- **Cost.** None.
- **Test.** `ReadmissionTest.keepsTheChoiceOfSealing`.
