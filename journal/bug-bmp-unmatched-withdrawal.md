# Over BMP from GoBGP, the withdrawal of a path that the node never got ends a leak of the first table (open)

A model found it at 1f2b4897, after a node restart, with a looped path that an ADD-PATH neighbor announced and withdrew. 0.3.0 has the opposite bug: a withdrawn leak of that table stays listed.

**Cause.** GoBGP's first table has [no path identifiers](bug-bmp-missing-path-ids.md), so the node takes each withdrawal with an unknown one for that of such a route.

**No fix is possible.** Two runs of GoBGP 3.10 had a leak in the first table, with the identifier 1 or 2, and then a withdrawal of identifier 2. The router kept the leak in one run and not in the other,
but the four Route Monitoring messages were identical apart from their timestamps. So any rule is wrong in one of them. The node warns when it gets a table without identifiers.

**Test.** `bmp_gobgp_unmatched_withdrawal.py`.
