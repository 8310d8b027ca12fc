# `audit` confirmed edited evidence and named an innocent leaker, and failed some true evidence.

Found by a model, testing 72a28ff1. Four edits of a valley-free route's evidence each gave exit status 0 and a leaker: deleting the verifier's own
citation, `version` 1 with `leak_proven`, `version` 1 with an invented answer, and ASPA citations for members. True evidence failed if the
verifier's neighbor was outside the directory. A fifth edit turned up during the fix: deleting one citation moved the blame to the next network.

**Cause.** One computation had two jobs: to check that the statement is consistent, and to say what is proven. It took the file's word wherever a
proof was absent, and printed the file's result.

**Fix.** `EvidenceAudit` checks consistency, under every relation that an uncited hop to the verifier may have. `ProvenResult` computes the finding from the
checked proofs alone, and names a leaker only if no missing answer could show an earlier one. The difference is reported as not checked.
Membership at the time of a verdict is not in the evidence, so ASPA citations are not failed; they never count.

**Cost.** `leaker` is null for leaks that rest on ASPA records, an uncited own hop or a poisoned path. The evidence format is unchanged.

**Test.** `AuditCommandTest`.
