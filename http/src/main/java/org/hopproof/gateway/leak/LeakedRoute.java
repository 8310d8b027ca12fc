package org.hopproof.gateway.leak;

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
    /** With its key, its prefix and its entries in the two indexes. */
    static final int BYTES = 184;

    void writeFields(JsonGenerator generator, int verifierAsn) throws IOException {
        generator.writeNumberField("verifier", Asn.toLong(verifierAsn));
        generator.writeNumberField("incident", incidentId);
        generator.writeStringField("since", Instant.ofEpochMilli(sinceMillis).toString());
        generator.writeStringField("session", clientName);
        generator.writeNumberField("neighbor", Asn.toLong(path.getNeighbor()));
        path.writeRouteFields(generator, key.prefix());
        path.writeResultFields(generator);
    }
}
