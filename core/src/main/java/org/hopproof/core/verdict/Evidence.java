package org.hopproof.core.verdict;

import org.jspecify.annotations.Nullable;

/**
 * The proof behind one citation, which can be checked against the log's root for {@code asn} and {@code epoch}.
 *
 * @param subject equal to {@code asn} for the network's own leaf. A provider byte of 1 there claims that it has no
 *     provider outside the tree, and so proves not_provider for every subject without a leaf
 * @param opening the leaf and its sibling hashes
 * @param peerKey the preimage of the leaf's peer lock, when the answer is {@link Answer#PEER}
 */
public record Evidence(int asn, int epoch, int subject, byte[] opening, byte @Nullable [] peerKey) {}
