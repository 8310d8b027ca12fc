# `move`, or a standby's first start, during a key rotation locked the host out

Several models found it independently, testing 72a28ff1.

- **Symptom.** `access_denied` at every start, although the store held the log's key.
- **Cause.** The log client got only the current keys, once, at the start.
- **Fix.** The committer gives it all keys that the log may hold, and keeps them up to date, which a second admission after a rotation also needs.
- **Cost.** None.
- **Test.** `LogKeysTest`.
