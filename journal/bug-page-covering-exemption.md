# The page gave no hint that the exemption of a covering prefix matches nothing.

Found by a model, testing 72a28ff1 in Chromium. A /16 was listed as saved, and its /24 stayed rejected.

**Cause.** A prefix matches exactly unless it has `max_length`, which only the command and the API set.

**Fix.** The label and the notice say so. The notice also names a more specific leaking route if none has the exact prefix.

**Cost.** One more request for each exemption of a prefix.

**Test.** `PageStateTest.saysThatAnExemptionOfACoveringPrefixMatchesNoLeak`.
