package org.hopproof.log.register;

import org.jspecify.annotations.Nullable;

/**
 * Asks whether a network's register differs from the ciphertext that the reader has.
 *
 * @param knownHash the hash of that ciphertext, null if the reader has none, or {@link CiphertextHash#ZERO} if the
 *     reader expects a denial
 */
public record RegisterQuery(int asn, @Nullable CiphertextHash knownHash) {}
