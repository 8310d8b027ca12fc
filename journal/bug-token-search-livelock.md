# After a hub revoked its tokens, leaks that carried its new tokens stayed unproven

A model found it, testing 72a28ff1, with 6,000 leaks through one hub and relays 20 ms away.

**Cause.** After a refused token, each new one passes a search. An event loop kept 1,024 searches and evicted those in flight too. The woken path found
its search gone and started another, which evicted the next.

**Fix.** A search with a question in flight is never evicted. It no longer stores its candidates, which the path supplies at each step, so the
transport's limit on questions bounds its memory. 16,384 finished searches are kept. Retries of failed paths and of paths that lack a token now also take turns.

**Cost.** None known.

**Test.** `LinkTokenTest.thousandsOfConcurrentSearchesAllFinish`.
