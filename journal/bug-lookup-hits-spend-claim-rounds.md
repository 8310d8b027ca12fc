# A route over a peering was `unknown (timeout)` at once, despite its tokens, if other routes' lookups of that link hit meanwhile

A model found it when `RandomTrafficTest` failed once in a loop on 2 cores, at 863cd0c4. Release 0.3.0 counts rounds too. It was not shown on separate processes.

- **Symptom.** A result had the reason `timeout` 1 or 2 ms after its request. The test's seed does not fix the key of `SecretHash`: with random keys that seed failed in 1 of 9,000 runs, and with that run's key in 132 of 1,800.
- **Cause.** A path may ask for a peering's claims in 5 rounds, and each wake-up that left it waiting at neither end counted as one. Every hit of a lookup wakes all paths at that end.
  While a forged token has the shared lookup, each other path has its own, so 5 hits used up the rounds during one live question.
- **Fix.** A round is not counted while either end has a live question in flight. With that key, none of 1,800 runs failed.
- **Cost.** Such a path waits for the question, up to its deadline. One more read of the cache for each round of claims; not measured.
- **Test.** `ConcurrentLookupTest.hitsOfOtherPathsDoNotTimeOutTheClaimsOfAPeering`.
