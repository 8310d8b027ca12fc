# Over BMP from GoBGP, the withdrawal of a path that the node never got ends a leak of the first table (open)

A model found it at 1f2b4897, after a node restart, with a looped path that an ADD-PATH neighbor announced and withdrew. 0.3.0 has the opposite bug: a withdrawn leak of that table stays listed.

**Cause.** GoBGP's first table has [no path identifiers](bug-bmp-missing-path-ids.md), so the node takes each withdrawal with an unknown one for that of such a route. The two cases send the same messages. No further fix has been tried.

**Test.** `bmp_gobgp_unmatched_withdrawal.py`.
