# A tab-separated table row with an empty metric or preference lost its first AS, so a leak was `valid`.

Found by a model, testing d200b617. No release had the bug: 10edc0c0 introduced it.

**Cause.** Under a header without a tab directly after `Weight`, a row needed three numbers before its path. Otherwise its first AS was removed as the weight.

**Fix.** Spaces may surround each tab, and a row with all four cells and the weight 0 is also read under a header with the router's spaces.
After a number and a tab, any other weight is refused. The first version trusted a header whose gaps had become tabs, and a row that omitted cells under it still lost its first AS.

**Cost.** Some correct rows are refused, such as one with a metric, a tab and the weight 200.

**Limit.** Unless the header has a tab after `Weight`, a path that starts with AS 0 can lose it: [no reader can tell it from the weight](bug-as0-in-table-row.md).

**Tests.** `MisreadRouteTest.keepsTheFirstAsOfARowWithAnEmptyCell`, `refusesARowWhoseLastCellMayStartWithTheWeight` and `keepsTheFirstAsOfARowThatOmitsCellsUnderAHeaderWithTabsAndSpaces`.
