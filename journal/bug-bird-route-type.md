# BIRD's routes were refused after the route type `prohibited` or `recursive`.

Found by a model, testing afcdde39, with BIRD 2.0.12 and 3.1.8. 0.3.0 read these routes without their prefix.

**Cause.** A prefix was recognized only before a type from an incomplete list, and a route with an unknown prefix is now refused.

**Fix.** BIRD's summary identifies the line, whatever its type, and a route distinguisher may precede the prefix. It costs nothing.

**Test.** `MisreadRouteTest.readsARouteOfBirdWithAnyType`.
