# Late provers made a verifier refuse half of the routes that healthy networks decide

A model found it, testing a49c5a72; 0.3.0 has it too. One prover's links took 700 ms, and 1,500 updates a second needed it live. For as long as that lasted,
about half of the routes of a healthy, sealing network were refused as `overloaded`. With two late provers, so were those of one that was asked live.

**Cause.** All provers of an event loop share one admission window, which shrinks with the median delay of the replies. [The first fix](bug-late-prover-narrows-admission.md)
kept only one late host from raising that median, and only while another answered live. The late questions then filled the smallest window.

**Fix.** The window drains an event loop's own queue within a second. So a host whose replies have mostly been over 85 ms late for that long no longer counts for the window (`Lateness`).
All such hosts share a limit of 256 questions, the window's minimum, so a congested link that makes every host late gets no more than before. Timeouts still follow all replies.

**Rejected by reading.** Ignoring late replies whenever another host or a lookup is timely: one idle host would then turn off the window in an overload of all others.

**Result.** One run of each case: in the last 20 s, 957 of 957 and 1,051 of 1,051 routes of the healthy network were valid. The first run had failures in two earlier seconds.

**Cost.** A persistently late host gets at most 256 questions of an event loop at a time, where it got 8,192 beside timely ones. One more estimate for each reply message, and one more
pass over the hosts with open questions every 5 ms. Not measured, and the overload benchmarks were not run again.

**Test.** `LateProverTest`.
