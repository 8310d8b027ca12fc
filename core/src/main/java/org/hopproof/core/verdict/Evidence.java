package org.hopproof.core.verdict;

import org.jspecify.annotations.Nullable;

/**
 * The proof behind one citation, which can be checked against the log's root for {@code asn} and {@code epoch}.
 *
 * @param opening the leaf and its sibling hashes; empty when the subject was listed after the commitment
 * @param peerKey the preimage of the leaf's peer lock, when the answer is {@link Answer#PEER}
 */
public record Evidence(int asn, int epoch, int subject, byte[] opening, byte @Nullable [] peerKey) {}
