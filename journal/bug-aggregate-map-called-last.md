# Following the advice to call `HOPPROOF-AGGREGATE` last could let one leak withdraw the aggregate

A model found it while testing 87acd770 on FRR 8.4.4 and 10.3. The aggregate's own map set large communities without `additive` before the call. The node gave no warning.

**Cause.** `HOPPROOF-AGGREGATE` deleted `local-AS` only beside a rejection's large community, which the own map had replaced. It still added `7909:7`, which disables the [fallback](bug-as-set-aggregate.md).

**Fix.** A rejection also has the standard community `65535:7908`, and the map deletes `local-AS` beside either mark. A map that replaces the standard communities removes `local-AS` along with that mark.
Six own maps that replace, clear, add or delete communities kept their aggregates and had their leaks rejected, on both versions.
Deleting `local-AS` unconditionally would announce an aggregate that has this community on purpose.

**Cost.** Four bytes for each rejection in FRR, and one more route map entry for each change of an aggregate. An own map that deletes both marks and keeps `local-AS` still loses its aggregate (from reading); the manual forbids that.

**Tests:** `FrrRecoveryTest.announcesAnAsSetAggregateWhoseOwnMapReplacesItsLargeCommunities`; `DifferentialTest` (`AGGREGATE_WITH_OWN_MAP`).
