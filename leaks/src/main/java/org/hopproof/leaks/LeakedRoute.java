package org.hopproof.leaks;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import org.hopproof.core.path.Asn;

/**
 * A watched route with a proven leak. Its JSON form is both an update, without communities, and a result. Immutable.
 *
 * @param clientName the router session or stream client that announced it
 */
record LeakedRoute(RouteKey key, LeakedPath path, long incidentId, String clientName, long sinceMillis) {
    /** The {@code incidentId} of a route that was refused as malformed, which is only an event. */
    static final long NO_INCIDENT = 0;

    void writeFields(JsonGenerator generator, int verifierAsn) throws IOException {
        generator.writeNumberField("verifier", Asn.toLong(verifierAsn));
        if (incidentId != NO_INCIDENT) {
            generator.writeNumberField("incident", incidentId);
            generator.writeStringField(
                    "since", Instant.ofEpochMilli(sinceMillis).toString());
        }
        generator.writeStringField("session", clientName);
        generator.writeNumberField("neighbor", Asn.toLong(path.getNeighbor()));
        DecodedPath decoded = path.decode();
        decoded.writeRouteFields(generator, key.prefix());
        decoded.writeResultFields(generator);
    }
}
