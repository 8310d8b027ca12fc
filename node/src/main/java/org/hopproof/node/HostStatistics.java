package org.hopproof.node;

import java.util.stream.Stream;
import org.hopproof.verifier.VerifierStatistics;

/** The totals of a host since its start, over all its networks. */
public record HostStatistics(VerifierStatistics verifier, long receivedQuestions) {
    /** Returns the number of verdicts and received questions. */
    public long countRequests() {
        return receivedQuestions
                + Stream.concat(verifier.verdicts().values().stream(), verifier.lookups().values().stream())
                        .mapToLong(Long::longValue)
                        .sum();
    }
}
