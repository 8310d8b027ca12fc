# In a listing of BIRD or Junos without indentation, a prefix's further routes were refused.

Found by a model, testing afcdde39. No release had the bug.

**Cause.** Every unknown line at the prefix's indentation counted as a possible destination, and so did every unknown attribute of such a listing.

**Fix.** The line must also have the form of a destination, and no path or known attribute may follow it. Junos's `(2 entries` always marks a destination.

The first version took any capitalized word for an attribute, so the routes of a host name such as `Customer` got the previous prefix. Now only Junos's own keywords, such as `Discard`, are attributes.

**Cost.** In a listing without indentation, the routes after an unknown attribute of one word are refused.

**Tests.** `MisreadRouteTest.readsFurtherRoutesWithoutIndentation`; `refusesAnUnknownDestinationWithoutIndentation` and `refusesTheRoutesOfAJunosHostNameThatLooksLikeAnAttribute` guard the refusal.
