# One late prover could narrow the admission window for all provers of an event loop

A model found it by reading ([privacy-review.md](privacy-review.md)). Fed with the samples of one host that is 400 ms late and sends nine messages in ten, the estimate of the queue delay reached 404 ms.

**Cause.** The estimate was a running median over messages, and a prover chooses how many messages it sends.

**Fix.** While another host has replied in time within 200 ms, a host cannot raise the median twice in a row.

**Cost.** One overloaded hub no longer narrows the window while other provers are timely, so only its own limit of unanswered questions holds it back. Not measured.

**Test.** `QueueDelayEstimatorTest`.
