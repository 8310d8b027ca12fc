# A table that was repeated during a log outage lost its holds

Found by two models, testing 0.5.0: a client announced 400,000 routes again at once, and up to 3,917 of 4,000 held leaks were accepted.

**Cause.** `ServerSession.refuseRequest` withdrew a route before it kept the unparsed frame, so the retry was a new route.

**Fix.** An announcement of a route with a leak, hold or lapse is always parsed, and the verifier keeps the leak if the path is the same. See [the rule](leak-end.md), also for the cost.

**Tests.** `StreamOverloadTest.overloadWithdrawsNoLeakThatIsAnnouncedAgain`, `LeakEndTest.noFaultOrRepetitionEndsALeak`.
