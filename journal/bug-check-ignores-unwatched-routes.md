# A provider in use could be removed at the limit of watched routes

**Found by** a model that filled the watched routes of a node with 256 MiB over BMP, sent a second provider's routes, and removed that provider without `--force`. 0.5.0 has it too.

**Cause.** The check counted only the verifier's routes, and a table with refused routes is complete.

**Fix.** `ChangeCheck` also reads the routers' counts by neighbor, which include refused routes. A provider with such a route, of that role or of none, is in use.

**Limit.** A stream client has no such counts, and the check of a new peer or customer needs the paths. [Open bugs](open-bugs.md) has both as leads.

**Test.** `ChangeCheckTest.providerWhoseRoutesAreAllUnwatchedIsInUse`: the removal passed before.
