# With a standby and a large `guess_limit`, a querier was refused after 3 of its 100 charges

A model found it in 0.5.0.

**Cause.** A querier's limit lost the reserve of all queriers together, since a host could have that many charges of one querier pending.

**Fix.** A host postpones a querier's questions once a 24th of that querier's own limit is pending. Its reserve is then that much for each other host.

**Cost.** Under a large `guess_limit` and a small `querier_guess_limit`, one querier's charges are written one after the other.

**Test.** `QuerierLimitTest` floods one to three hosts, and checks both bounds.
