# A watched route never got a live answer if its lookups took over 925 ms to miss

A model suspected it from the code of 72a28ff1, for two misses at relays that are over 400 ms away. A test in virtual time confirmed it.

**Cause.** An evaluation sends no question after 925 ms, so that silent provers cannot keep it asking. A later miss was dropped, and each retry began with the lookup again.

**Fix.** The step after a miss may always ask. Each end misses once in an evaluation, so the questions stay bounded.

**Cost.** None known.

**Test.** `SealedAnswerTest.watchedRouteGetsLiveAnswersHoweverLateItsLookupsMiss`.
