package org.hopproof.leaks;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.router.enforcement.EnforcementRules;
import org.hopproof.router.session.RouteVerdict;

/**
 * A watched route with a proven or held leak. Its JSON form is both an update, without communities, and a result. Immutable.
 *
 * @param clientName the router session or stream client that announced it
 */
record LeakedRoute(
        RouteKey key, LeakedPath path, long incidentId, String clientName, long sinceMillis, boolean isHeld) {
    /** The {@code incidentId} of a route that was refused as malformed, which is only an event. */
    static final long NO_INCIDENT = 0;

    LeakedRoute asHeld() {
        return new LeakedRoute(key, path, incidentId, clientName, sinceMillis, true);
    }

    Update decodeRoute() {
        Update route = path.decode().route();
        key.prefix().copyTo(route);
        return route;
    }

    boolean isExempt(EnforcementRules rules) {
        DecodedPath decoded = path.decode();
        key.prefix().copyTo(decoded.route());
        return rules.findExemption(decoded.route(), RouteVerdict.findLeaker(decoded.result(), decoded.route().role))
                != null;
    }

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
        if (isHeld) {
            decoded.writeHeldResultFields(generator);
        } else {
            decoded.writeResultFields(generator);
            generator.writeBooleanField("leak_held", false);
        }
    }
}
