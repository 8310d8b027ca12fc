# A tab-separated table row with an empty metric or preference lost its first AS, so a leak was `valid`.

Found by a model, testing d200b617. No release had the bug: 10edc0c0 introduced it.

**Cause.** Under a header without a tab directly after `Weight`, a row needed three numbers before its path. Otherwise its first AS was removed as the weight.

**Fix.** Spaces may surround each tab, and a row with all four cells and the weight 0 is also read under a header with the router's spaces.
After a number and a tab, a weight other than 0 is removed only if the header shows that tabs replaced the gaps, and the row does not have all four cells. Other such rows are refused.

**Cost.** Some correct rows are refused, such as one with an empty cell and the weight 200 under a header with spaces.

**Limit.** Unless the header has a tab after `Weight`, a row with an omitted or empty cell can still equal one whose gaps became tabs.
A path that starts with AS 0 can then lose it. So can any path lose its first AS if the row omits cells and the header has tabs elsewhere.

**Tests.** `MisreadRouteTest.keepsTheFirstAsOfARowWithAnEmptyCell` and `refusesARowWhoseLastCellMayStartWithTheWeight`.
