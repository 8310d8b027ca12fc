/**
 * Divides a relay's bandwidth among its hosts. {@link org.hopproof.relay.bandwidth.SharedWindow} limits the results in
 * flight to all hosts together, and {@link org.hopproof.relay.bandwidth.LinkWindow} is one link's part of it. Both take
 * the time as a parameter, and have no thread, timer or socket. See journal/relay-bandwidth.md.
 */
package org.hopproof.relay.bandwidth;
