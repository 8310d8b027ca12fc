package org.hopproof.router.session;

import io.netty.channel.EventLoop;
import org.hopproof.verifier.Verifier;
import org.slf4j.Logger;

/**
 * What a listener's connections need from their host.
 *
 * @param eventLoop reads and parses the connections; it should not be one of the verifier's
 * @param memory shared by all listeners of the host
 * @param log receives the sessions' events and warnings
 */
public record RouterContext(Verifier verifier, EventLoop eventLoop, RouterMemory memory, Logger log) {}
