# Questions stayed for about 4 s at a first host whose links had become slow, although its standby was healthy

A model found it, testing 863cd0c4. Both links of the first host get a round trip of 220 ms, or 200 ms of jitter.

**Cause.** Every reply made its host healthy again, however late. The standby was preferred only once the host's reported round trip had risen, and that is the minimum of four pings, one a second.

**Failed attempt.** Ranking a host [whose replies have been late for a second](bug-late-prover-starves-healthy-ones.md) below its standby removed only a quarter of the timeouts: 109 and 107 in 10 s against 151 and 135.
It needs that second, and ends a second after the last late reply. And the most telling replies could not be timed at all: a probe has no id, and a question that the standby has answered is forgotten.

**Fix.** Each message carries its send time, and the first reply echoes it. A querier keeps the peak of the delay beyond the round trip, and ranks a network's hosts by the sum, so a standby on another continent
wins only if it is faster. While a host is passed over it is probed, and each timely reply removes a quarter of the peak. A peak under 85 ms or older than a second counts as 0.

**Cost.** 4 bytes in each message. A host that is late because it is busy also loses its questions to the standby, for at least one probe. So do the hosts whose replies waited during a stall of the querier itself.

**Test.** `LateProverTest.questionsLeaveALateHostForItsTimelyStandbyAndReturn`, which delays real messages. It replaces a test that only reported a delay to the sender.
