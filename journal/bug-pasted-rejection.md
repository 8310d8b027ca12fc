# BIRD's listing of a rejected prefix was refused as holding two routes.

Found by a model, testing 72a28ff1 in Chromium. It showed on pasting `birdc show route all` into the page.

**Cause.** The second route is the node's own rejection.

**Fix.** Where one route is expected, a route with an empty path and the community `7910` is ignored. Files are read as before.

**Cost.** None known.

**Test.** `PageStateTest.verifiesTheRouteThatBirdListsBesideItsRejection`, and `PastedTextTest.ignoresANodesRejectionBesideTheOneRoute`.
