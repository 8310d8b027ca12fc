# The upgrade step that deleted FRR's `HOPPROOF` maps could empty the kernel table

A model found it while testing 22ceec38, before 0.4.0 was released. With 8 s between the deletion and the load, FRR 8.4.4 and 10.3 deleted all BGP routes from the kernel.

**Cause.** FRR denies every route for an undefined map, and applies changed maps to its routes after 5 s. The `table-map` and the sessions still named the deleted ones.

**Fix.** The step [deletes nothing](bug-upgrade-step-crashes-frr.md), and the manual and `frr.conf` warn against a deletion.

**Cost.** None beyond that of the linked fix.

**Test:** `FrrUpgradeTest` checks the routes after each command of the step, and watches the kernel for deletions.
