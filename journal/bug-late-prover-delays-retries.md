# A late prover postponed the retries and the failover of every other prover

A model found it by reading a49c5a72, and a test confirmed it. It was not run on real processes.

**Cause.** Each host's retry timer adds twice the median delay of all replies. A prover that is 700 ms late and sends most of them moved that timer past the questions' timeout.

**Fix.** The timer of a host that is not [persistently late](bug-late-prover-starves-healthy-ones.md) follows only the replies of such hosts, with a delay of at most 200 ms.

**Left.** The timeout of lookups still follows all replies, since both share the connection to the relay.

**Cost.** If the verifier's own link delays every reply by over 400 ms, questions to a host that is not yet known as late are repeated sooner. Not measured.

**Test.** `LateProverTest.lateHostDoesNotDelayTheRetriesOfOthers`.
