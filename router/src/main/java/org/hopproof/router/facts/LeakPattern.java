package org.hopproof.router.facts;

import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The facts that prove a leak on every path that has their hops.
 *
 * @param notUp a sender's fact about its receiver, which alone proves the leak of a route that is not from a provider
 * @param notDown a receiver's fact about its sender, at a hop nearer to the router; present for a route from a provider
 */
public record LeakPattern(Fact notUp, @Nullable Fact notDown) implements Comparable<LeakPattern> {
    private static final Comparator<LeakPattern> ORDER = Comparator.comparing(LeakPattern::notUp)
            .thenComparing(LeakPattern::notDown, Comparator.nullsFirst(Comparator.naturalOrder()));

    public Stream<Fact> streamFacts() {
        return notDown == null ? Stream.of(notUp) : Stream.of(notUp, notDown);
    }

    @Override
    public int compareTo(LeakPattern other) {
        return ORDER.compare(this, other);
    }
}
