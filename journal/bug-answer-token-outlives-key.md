# An old link token kept proving a peering after its overlap, through an answer token

A model found it, testing 72a28ff1.

- **Symptom.** A verifier that used the old token once during the overlap got `peer` in a later epoch, under `guess_limit = 0`.
- **Cause.** Every answer token was issued under the current key.
- **Fix.** It is issued under the key of the token that admitted the question.
- **Cost.** None. Answer tokens from before the upgrade last until they expire or their key ends.
- **Test.** `TokensTest.answerTokensEndWithTheKeyOfTheTokenThatEarnedThem`.
