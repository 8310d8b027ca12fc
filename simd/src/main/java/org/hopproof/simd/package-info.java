/**
 * BLAKE3's compression function, for the lanes of {@code core}. It is a module of its own because the Vector API
 * needs a compiler option.
 *
 * <ul>
 *   <li>{@code ScalarBlake3} takes one input.
 *   <li>{@code VectorBlake3} takes one input in each vector lane.
 * </ul>
 *
 * <p>The functions have no state.
 */
package org.hopproof.simd;
