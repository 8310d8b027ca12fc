# In FRR, a leak in an UPDATE of about 65,485 bytes or more stays in use (open)

A model found it while testing 72a28ff1.

**Cause.** With its import communities, LOCAL_PREF and path identifier, the route exceeds the longest message to the node. The node receives nothing, so it cannot detect the case.

**Attempt.** `neighbor ... path-attribute discard 200` got the padded leak rejected on FRR 10.3; FRR 8.4.4 lacks the command. It is not shipped, because it covers one attribute code, and deletes that attribute from valid routes too.
Both versions advertise extended messages in every OPEN that has capabilities (`bgp_open_capability`), no route map matches a route's length, and fewer import communities would only move the threshold.

**Test:** `frr_oversized_route.py`.
