# Brief delays that recur on one route cause timeouts each time, although another route is healthy

A model found it on real processes at 257e2a21. It was a cost of [a fix](bug-detour-outlasts-its-lead.md). Release 0.3.0 has it too.

- **Symptom.** Of two routes of 100 and 110 ms, the first got 150 ms more for 0.4 s every 2.5 s. In three runs on a loaded machine, 8% to 11% of the questions timed out; without the delay, none.
- **Cause.** `Destination.pollComparison` ends the detour at the first check between two delays. A detour that is soon needed again is not kept longer.
- **Fix.** From the third time that comparisons find the same alternate route, each within a minute of the last, a tie no longer ends it. The first two delays still cause timeouts, and so does one in each 30 s afterwards. It was not run on real processes.
- **Test.** `SlowRelayTest.recurringAlternateRouteOutlastsTheIntervalBetweenDelays`, which was an expected failure. It shows the end of the detour, not the timeouts.
