# Adding a third host refilled one charge

A model found it, testing 72a28ff1.

- **Symptom.** 9 charges under a limit of 8, when one of two hosts had spent its share.
- **Cause.** The new host took the spent fraction of the first host that replied.
- **Fix.** It waits for all, and takes the largest fraction and all their disclosures.
- **Cost.** While another host is down, a new one sends questions without a token elsewhere.
- **Test.** `ShareChangeTest.thirdHostStartsFromTheHostThatHasSpentMost`.
