# A tab before a table's weight made the weight the path's first AS.

Found by a model, testing afcdde39, with tabs in place of the gaps between columns. 0.3.0 had the bug for every weight but 0.

**Cause.** Any tab before the last column was taken for the one between the weight and the path, as a spreadsheet writes it.

**Fix.** It is that tab only if the header has one there, if three numbers precede it, or if a row without a header has all four cells and the weight 0.
Otherwise the row is read as one with spaces. That [lost the first AS of other rows](bug-empty-table-cell.md).

**Cost.** Other rows without a header are refused, such as one with two cells before its path: `0`, `200 7 8` may be a metric, a weight and a path.

**Test.** `MisreadRouteTest.separatesTheWeightAfterATabFromThePath`; `readsThePathCellOfATabSeparatedTable` guards the spreadsheet's form.
