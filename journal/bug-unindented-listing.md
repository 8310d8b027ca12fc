# In a listing of BIRD or Junos without indentation, a prefix's further routes were refused.

Found by a model, testing afcdde39. No release had the bug.

**Cause.** Every unknown line at the prefix's indentation counted as a possible destination, and so did every unknown attribute of such a listing.

**Fix.** The line must also have the form of a destination, and no path or known attribute may follow it. Junos's `(2 entries` always marks a destination.

**Limit.** A host name that Junos prints as a destination on its own line counts as an attribute if it looks like `Discard`: capitalized, and letters only.

**Tests.** `MisreadRouteTest.readsFurtherRoutesWithoutIndentation`; `refusesAnUnknownDestinationWithoutIndentation` guards the refusal.
