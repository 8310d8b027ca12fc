# The page showed the state "ready" without the log or a relay.

Found by a model, testing 0.5.0 in Chromium. `status` said "not ready".

**Cause.** The page read only the prover's state.

**Fix.** It also needs the host's `ready`, as `status` does.

**Cost.** None known.

**Test.** `PageStateTest.aLogOutageIsShownEarlyAndNeverAsTheEndOfALeak`.
