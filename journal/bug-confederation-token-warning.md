# A route with an AS_SET raised a false warning of missing link tokens in a confederation

A model found it while testing 504011a1 on FRR 8.4.4 and 10.3.

**Cause.** FRR [deletes the tokens of such a route](bug-aggregate-discloses-tokens.md) toward other routers. The node left reflected routes out of its count, but not those of another member AS.

**Fix.** It leaves out routes with a confederation segment too. The router that imported a route still counts it.

**Cost.** One more test for each UPDATE without a token; not measured.

**Test:** `AggregateTest.anotherMembersRouteIsNotCountedAsLackingALinkToken`.
