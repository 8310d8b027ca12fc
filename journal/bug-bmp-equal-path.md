# Over BMP from GoBGP, a second path with the same AS path ended a leak that the router still had

A model found it while testing 392c8abd, after a node's restart. It was in no release.

**Cause.** A new path identifier with equal content was taken for a repetition of [a path of the first table](bug-bmp-missing-path-ids.md), so its withdrawal ended both.

**Fix.** An announcement with an identifier ends no such path. Comparing every attribute would not do, since two paths can be equal in all of them.

**Cost.** A path of the first table that the neighbor repeats is watched twice, and stays after its withdrawal, as a replaced one does.

**Test:** `BmpSessionTest.aFurtherPathWithEqualContentDoesNotEndARouteOfTheFirstTable`.
