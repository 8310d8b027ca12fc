# The commit gate read only the first 10,000 changed routes

Found by a model: one change made 60,000 routes `valid` and 100 others `invalid`, and passed.

**Cause.** The gate searched the sample of routes that a dry run displays.

**Fix.** `PreviewFindings` collects the neighbors during the scan, without a limit. The sample is only displayed, and starts with the routes at stake.

**Cost.** A lock for each changed route of a dry run; not measured.

**Test.** `PolicyPreviewTest`, whose sample has room for one route.
