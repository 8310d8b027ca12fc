# A late prover on a path kept the verifier from asking the healthy networks that prove its leak

A model found it, testing cbf0f19c. A prover's links took 700 ms under 1,500 questions a second, and up to half of the leaks with it on their paths lacked `leak_proven`.
[The limit for late hosts](bug-late-prover-starves-healthy-ones.md) made it common. By reading, 0.3.0 has it from 8,192 open questions to one host.

**Cause.** When the transport refused one question as back pressure, the planner skipped all further ends of the path, and the path got no hedge timer. Watched routes had it too.

**Fix.** A refusal holds back only its own end, which counts as overdue at once. The path keeps its hedge timer.

**Cost.** A path with a congested prover asks the ends that it would ask for an overdue one, and those questions can be charged. The likely provider is still not asked without a link token. Speed was not measured.

**Test.** `CongestedProverTest`.
