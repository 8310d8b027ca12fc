# Review of the verifier on flat arrays

## Method

A model that had not written commit 0e617c39 read it against the verdict rules, the threat model and its predecessor 6cfa4181. Each suspicion became a test in virtual time.

`RandomTrafficTest` then mixed requests on two event loops with prover faults, forged tokens, evictions, new epochs, a closed lookup window and a stale log. It checks
each result against the policies, the deadline, the proofs of each citation, G4, retraction in 25 s, agreement with a fresh verifier after the faults, and that
every slot and counter returns to zero. The suite runs 20 seeds; `-DseedCount=1200` passed after the last fix. A seed fixes the traffic and the faults, but not
the verifier's own random delays and hash keys. The test runs on one thread and has only the role `observer`, so it shows no data race and no fault in the hop to the verifier.

## Findings

No wrong verdict, lost wake-up, leaked slot or new signal to a prover was found. Each fault below gave Unknown or a refusal where a verdict was due, or wasted resources.

| Fault | Found by | In 6cfa4181, by reading | Fix |
|---|---|---|---|
| A path that had its result kept asking while two ends timed out 250 ms or more apart. 300,000 such paths through one silent member got every cold update of their event loop refused | Reading | No | It stops asking after 925 ms |
| Each missed lookup woke all paths that waited for the end's live answer: 155 reads of each path at a round trip of 150 ms | Reading | No | A miss wakes nobody while a question is in flight |
| The miss of a forged token ended the wait for the real token's lookup | Reading | Not checked | A second token at an end gets a private lookup |
| Free path records served only their exact size. 100 routes that returned with 2 to 300 communities held 64 MB for 0.36 MB | Reading | Yes | Sizes over 128 ints are powers of two |
| An overloaded prover's refusal of a forged token was cached for valid tokens | Random test | Yes | Overload counts as a failure for lack of a token |
| Routes with different candidates replaced each other's unpaired peer claims until their five rounds ran out | Random test | Not checked | A claim with released pads is kept |
| Valid tokens that were refused during a `budget block` left their peering unconfirmed until the next epoch | Random test | Yes | Refused tokens are searched again after 10 s, which spends no budget |

Two narrower fixes of the last fault each still failed a few seeds in a thousand: searching again only after a stored failure, and keeping the retries alive. The
question that follows a refusal without tokens may be answered, which stores no failure.

## Left as it is

- Records of up to 128 ints keep their exact size, so a route that cycles through them leaves about 30 KB free for its session.
- Unpaired peer claims are limited to 32,768 for each verifier, and are not counted in the cache's memory.
- A listener that calls back into a session would change the selected evaluation. The contract forbids that.
