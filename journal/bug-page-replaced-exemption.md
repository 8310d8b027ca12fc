# Exempting a prefix again on the page silently dropped the expiry and the comment.

Found by a model, testing 72a28ff1 in Chromium. A temporary exemption became permanent.

**Cause.** An exemption replaces one with the same conditions, and the page reported nothing.

**Fix.** The page states the new expiry, or that there is none, and quotes the exemption that was replaced.

**Cost.** None known.

**Test.** `PageStateTest.namesTheExemptionThatANewOneReplaces`.
