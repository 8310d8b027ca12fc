# A change of customers that failed at a standby of 0.3.0 can take effect after later acknowledged changes (open)

A model saw it once, in a run of `promises/run-local` at 84b2694c with two machines on 0.3.0. The runs at daeef1a3 and 46cd1ef7 did not show it.

- **Symptom.** The committer, on 0.4.0, was paused as its standby of 0.3.0 got a change of customers. The change got status 503, and the standby then acknowledged others.
  The customer appeared 33 s later, first at the resumed committer and then at the standby.
- **Cause.** Not established. It fits the [fix between upgraded hosts](bug-failed-customer-change-returns.md), which needs a takeover to void the pending edit. A host of 0.3.0 voids none.
- **Fix.** None attempted.
- **Test.** None. An attempt that stood in for 0.3.0 by downgrading the standby's store timed out before its assertion, and was dropped.
