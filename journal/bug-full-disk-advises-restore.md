# A full temporary directory was reported as a damaged store, with the advice to replace it

A model found it, testing 72a28ff1.

- **Symptom.** The start ended with "run 'hopproof restore --replace' with a backup", which would set an intact store aside for an older one.
- **Cause.** Every failure to open or read the store got that advice, also one to unpack SQLite's library, a full disk and a lock timeout.
- **Fix.** Those failures name only their cause, and `restore --replace` stops at them before it moves anything.
- **Cost.** None.
- **Test.** `StoreRemedyTest`, with a file that cannot be opened. A full temporary directory needs a mount, and was checked with a separate process.
