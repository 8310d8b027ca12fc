package org.hopproof.leaks.report;

import org.jspecify.annotations.Nullable;

/**
 * The present claim of one member about one of this host's networks, as the API returns it. It proves nothing.
 *
 * @param kind {@code accused}, {@code neighbor} or {@code origin}: what this network is to the leak; or {@code customer} if
 *     its policy omits the sender
 * @param accused this network, or else the sender
 * @param prefix an example, or null
 * @param since when this host first got it
 */
public record LeakReport(
        String kind, long sender, long accused, @Nullable String prefix, String since) {}
