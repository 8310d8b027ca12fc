# `WarmUpTest` always failed on fewer than 4 cores

It failed on 2 cores, and a model testing 72a28ff1 confirmed it: 10 failures in 10 runs on 3 cores, with 833 to 884 questions where it expected over 1,000.

**Cause.** Answers are cached, so the count of questions follows the size of the warm-up's federation. That has 32 members on fewer than 4 cores, and otherwise 128.

**Fix.** The test expects over 8 questions for each member: 1,024 with 128 members, and 256 with 32.

**It is as strict as before.** On 4 cores or more the bound rose from 1,000 to 1,024. Two runs there had 5,834 and 8,352 questions, so it fails if they fall to about a sixth.
On fewer cores, runs had 833 to 1,155, so it fails at about a quarter. The old bound lay within the range of a correct product there.

**Cost.** None in the product. **Test.** `WarmUpTest.loadsItsFederationWithValidAndLeakedRoutes`.
