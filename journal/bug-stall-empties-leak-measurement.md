# One stall made `bench collusion` report that no leak without tokens was proven

A model saw `CollusionBenchTest` fail once, at a load average of 175 on 32 cores, with no proven leak. That run kept no reasons, so its cause is inferred.

**Cause.** The smallest lab's plan has 20 leaks, which are sent within 10 ms. A stall of one deadline times them all out. A planted delay of 400 ms gave the same outcome.

**Fix.** The benchmark sends the leaks again, for up to 60 s, while none is proven and most get no answer in time, and prints each repetition. It keeps any measurement in which a budget refused a route, and checks the verdicts of all of them.
The two plans after the lock-out, which take 200 ms there, follow the same rule.

**Cost.** These measurements omit an attempt without any result; `bench mass-reset` measures deadlines.

**Test.** `CollusionBenchTest`, which accepts a repetition only if the hosts and relays were stalled for half a deadline during the discarded attempt. With the delay planted for 1.5 s, the leaks were proven; that fault is not part of the test.
