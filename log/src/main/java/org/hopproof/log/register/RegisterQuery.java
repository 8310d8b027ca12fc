package org.hopproof.log.register;

import org.jspecify.annotations.Nullable;

/**
 * Asks whether a network's register differs from the ciphertext that the reader has.
 *
 * @param knownHash the hash of that ciphertext, or null if the reader has none
 */
public record RegisterQuery(int asn, @Nullable CiphertextHash knownHash) {}
