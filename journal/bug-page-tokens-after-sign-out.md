# After a sign-out, the next network saw the previous one's route and link tokens.

Found by a model, testing 72a28ff1 in Chromium. They were in the path field after the sign-in.

**Cause.** Pasted text was stored in history entries, which a page cannot erase.

**Fix.** The text is stored with the credential and erased with it; a history entry has only its id. A sign-in as another network discards the view and every panel's content.

**Cost.** Past 2 million characters of text in one tab, the oldest history entries fall back to their path without tokens.

**Test.** `PageStateTest.signingOutErasesTheRouteAndItsLinkTokens`.
