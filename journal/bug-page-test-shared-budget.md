# One run of `PageTest` in 16 found a budget near its limit

**Symptom.** The test of a lost disk waited for "being probed", and the page showed "near limit", with 24 of 32 guesses spent.

**Cause.** Its querier can spend only 16. The other 8 came from an earlier test on the same lab, which asks the same network about two non-neighbors. A secret key charges one
non-neighbor in four, at 4 guesses each, and each lab draws new keys. So both were charged in one run of 16. The product was right.

**Fix.** The earlier test asks networks whose budgets no test reads. The cause was derived from those numbers, and not reproduced.
