# Submitting one form of the page erased the text of the other.

Found by a model, testing 72a28ff1 in Chromium. A typed path vanished on Filter, and a typed filter on Verify.

**Cause.** Each change of the address rewrote both forms.

**Fix.** A form is rewritten only when its part of the address changes.

**Cost.** None known.

**Test.** `PageStateTest.eachFormKeepsItsTextWhenTheOtherIsSubmitted`.
