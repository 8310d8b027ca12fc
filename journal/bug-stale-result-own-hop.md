# A `stale_log` result omitted the hop to the verifier, unlike the protocol's layout.

Found by a model, testing 72a28ff1. A client would take the neighbor for the verifier.

**Cause.** The result without answers was built from the path alone, also when the verifier could not open its own commitment.

**Fix.** It has an unproven hop to the verifier, unless the role is `observer`.

**Cost.** Such a result has one more hop. Speed was not measured.

**Test.** `ProvenLeakTest.staleLogRetractsTheLeak`.
