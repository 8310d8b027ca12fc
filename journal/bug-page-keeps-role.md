# The page applied the role of a clicked or pasted route to the next route.

Found by a model, testing 72a28ff1 in Chromium. A valid route from a provider became `role_conflict` after a click on a customer's route. The same could hide a leak.

**Cause.** The page wrote a route's role into the select, where it outlived the route.

**Fix.** The select holds only the user's choice. A linked route's role is part of its text. If a text's own role overrides the select, the result says so.

**Cost.** None known.

**Test.** `PageStateTest.theRoleOfAClickedOrPastedRouteDoesNotApplyToTheNextRoute`.
