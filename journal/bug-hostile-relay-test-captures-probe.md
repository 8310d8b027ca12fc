# A test of a hostile relay could capture a probe in place of its question

A model saw `HostileRelayTest.everyChangedOrTruncatedMessage…` fail once, in a full run on a loaded machine.

- **Cause.** The test took the first question frame that arrived. That can be a probe, which is empty, or a late retry of the warm-up's question. The failed run does not show which.
- **Fix.** It takes the longest frame with the highest counter. Its assertions are unchanged.
- **Test.** With a probe planted before the question, the earlier version failed at the same assertion, and this one passes.
- **Cost.** None; the product is unchanged.
