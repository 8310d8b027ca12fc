# A table row whose path has AS 0 second was shortened, and became `valid`.

Found by a model, testing 72a28ff1, with a row that FRR 8.4 printed.

**Cause.** If the last column held ` 0 `, the parser ignored the header and removed up to three numbers as metric, preference and weight. The path parser also removed
a leading 0 from labeled and JSON paths, which have no weight.

**Fix.** A row with column gaps loses at most one number of its last column. Only a typed line may start with a weight, and the columns before it need gaps.

**Limit.** A row whose spacing has collapsed to single spaces stays ambiguous: `0 100 0 7` is read as the path `7`. No fix is possible: a row with metric 0, preference 100, weight 0 and the path `7` collapses to the same bytes as one with weight 0 and the path `100 0 7`.
Refusing those bytes would refuse the usual iBGP row, which 0.3.0 and its manual accept.

**Cost.** Not measured.

**Test.** `MisreadRouteTest.keepsAs0InAPath`. `VerifyCommandTest.refusesAs0InARowThatHasLostItsSpacing` shows the limit, and is expected to fail.
