package org.hopproof.node;

import org.hopproof.verifier.VerifierStatistics;

/** The totals of a host since its start, over all its networks. */
public record HostStatistics(VerifierStatistics verifier, long receivedQuestions) {}
