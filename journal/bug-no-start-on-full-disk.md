# A node that worked on a full disk could not restart on it

A model found it, testing 72a28ff1.

- **Symptom.** It exited with `No space left on device`.
- **Cause.** The ledger's first snapshot threw, where any later write sets `ledger_failed`.
- **Fix.** The first snapshot takes the same path, and is retried each second. So does the creation of the 4 MiB journal, which a first fix had left in the constructor.
- **Cost.** None.
- **Test.** `LedgerTest.failedWriteAtTheStartRefusesOnlyQuestionsWithoutAToken` and `LedgerCreationTest`.
