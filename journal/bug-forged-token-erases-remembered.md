# One forged token erased the remembered one

A model found it in 0.5.0. Under a spent budget, a leaker announced one route with a forged token of its provider, and 0 of its 100 later leaks without tokens were proven.

**Cause.** Any refusal of a question with tokens dropped the link's remembered token, and after a refusal the link took no other.

**Fix.** `AnswerCache.forgetLinkToken` drops the token only if it was the refused question's sole candidate. A later route may then supply any other.

**Open.** A link has one slot, and a token enters it untested. A forged one that arrives first, on a route that needs no answer of that end, keeps out the real one until it is refused.
Taking the last one instead would favor the forger too. A second slot, or a free test of the first token when another arrives, is not built.

**Tests.** `LinkTokenTest.refusedTokensDoNotDisplaceTheRememberedOne`; `untestedTokenDoesNotDisplaceALaterOne` is expected to fail.
