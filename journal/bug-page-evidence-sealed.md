# The page gave no evidence of an open incident that sealed answers proved while the cited nodes were down

A model found it, testing a49c5a72 in Chromium. 0.3.0 saves a file that proves no leak.

**Cause.** The page verifies the incident's example, which has no communities. A sealed answer needs both halves of a link token, and the cache remembers only the first.

**Fix.** For a request for evidence without communities, `verify` finds the listed leak with the same prefix and path, and takes the tokens from its watched route.
They appear in no response. If they prove no leak, the update is verified as it came, with the remembered tokens.

**Rejected.** Both halves in the cache, which costs memory on every link and loses them on an eviction. Tokens in the listing, which would publish them.

**Cost.** Such a request passes the tracker's thread, and waits up to 2 s for it. An ended incident has no route, and so still needs live answers.

**Test.** `HttpLeakTest.provesAListedLeakWithItsRoutesTokensWhenOnlySealedAnswersAreAvailable`.
