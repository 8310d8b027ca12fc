# A pause of the node suspended the limit of filters

**Symptom.** After the node was stopped and continued, filters ignored the limit of unrouted prefixes for four times as long as the stop. A model found it on the running system.

**Cause.** The pause between inspections is four times the last one's duration, which included the stop.

**Fix.** The pause is at most 4 s, like that between copies of the leaks. An inspection of over 1 s therefore takes more than a fifth of the time.

**Test.** `NetworkFilterTest`.
