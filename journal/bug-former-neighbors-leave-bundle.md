# Switching sealing off and on dropped former neighbors from the bundle

A model found it, testing 72a28ff1.

- **Symptom.** The holder of a former customer's token found no entry, and so learned that the link had ended.
- **Cause.** An unsealed commitment kept no subjects.
- **Fix.** Once a network has sealed, its unsealed commitments pass the subjects on.
- **Cost.** A rotation while sealing is off drops no former neighbor. Their entries are then under tokens that nobody holds.
- **Test.** `RecommitRecoveryTest.formerCustomerStaysInTheBundleWhileSealingIsOff`.
