# Questions stay for about 4 s at a first host whose links have become slow, although its standby is healthy

Open. A model found it, testing 863cd0c4. Both links of the first host get a round trip of 220 ms, or 200 ms of jitter.

**Cause** (by reading). Every reply makes its host healthy again, however late. The standby is preferred only once the host's reported round trip has risen, and that is the minimum of four pings, one a second.

**Failed attempt.** Ranking a host [whose replies have been late for a second](bug-late-prover-starves-healthy-ones.md) below its standby removed only a quarter of the timeouts after a step of 220 ms. It needs that second, and ends a second after the last late reply.
It would also move all questions off a host that is only busy, and was not measured under overload, so it was dropped. Asking the standby at the first late reply would double the work of a busy network.

| Timeouts in 10 s, 50 questions a second, a loaded machine | 220 ms | Jitter | 220 ms again |
|---|---|---|---|
| Present | 151 | 58 | 135 |
| The attempt | 109 | 16 | 107 |

**Test.** `LateProverTest.questionsLeaveALateHostForItsTimelyStandby`, an expected failure.
