# One late host could take the whole limit of late hosts, and refused questions never reached its standby

A model found it by reading [the limit for late hosts](bug-late-prover-starves-healthy-ones.md), and tests confirmed it. No release has it.

**Cause.** The 256 questions went to whichever host was asked first, and the limit was checked only after the host was chosen.

**Fix.** A host below its equal share is not refused. A question past a host's limit goes to the prover's next host. A question that moves to another host counts against that host's limit too.

**Cost.** The late hosts can exceed 256 questions for one reply timeout after another joins them. A standby charges the questions that it gets from its own share of the budget. Speed was not measured.

**Tests.** `LateProverTest`: `lateHostThatFillsTheLimitLeavesAShareToAnother` and `standbyGetsTheQuestionsThatExceedTheLimitOfALateHost`.
