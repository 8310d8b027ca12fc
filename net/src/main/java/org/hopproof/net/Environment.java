package org.hopproof.net;

/** What a daemon takes from its surroundings. A lab substitutes both parts to inject faults. */
public record Environment(Clock clock, Transport.Interceptor interceptor) {
    public static final Environment SYSTEM = new Environment(Clock.SYSTEM, Transport.Interceptor.NONE);
}
