package org.hopproof.leaks;

/** The position of a route among those of its network: by prefix, then by session and route id. */
record RouteKey(Prefix prefix, long sessionId, long routeId) implements Comparable<RouteKey> {
    static final RouteKey FIRST = createLowerBound(new Prefix((byte) 0, 0, 0, (short) 0));

    /** Returns a key that precedes every route of {@code prefix}. */
    static RouteKey createLowerBound(Prefix prefix) {
        return new RouteKey(prefix, Long.MIN_VALUE, Long.MIN_VALUE);
    }

    @Override
    public int compareTo(RouteKey other) {
        int order = prefix.compareTo(other.prefix);
        if (order != 0) {
            return order;
        }
        return sessionId != other.sessionId
                ? Long.compare(sessionId, other.sessionId)
                : Long.compare(routeId, other.routeId);
    }
}
