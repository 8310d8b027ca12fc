package org.hopproof.gateway.http;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.gateway.format.ResultJson;
import org.hopproof.gateway.format.UpdateJson;

/** An Invalid verdict with its route. Its JSON form is both an update and a result, without the communities. */
record LeakEvent(long sequence, long wallMillis, int verifierAsn, Update route, Result result) {
    void write(JsonGenerator generator) throws IOException {
        generator.writeStartObject();
        generator.writeStringField("type", "leak");
        generator.writeNumberField("sequence", sequence);
        generator.writeStringField("time", Instant.ofEpochMilli(wallMillis).toString());
        generator.writeNumberField("verifier", Asn.toLong(verifierAsn));
        UpdateJson.writeRouteFields(generator, route);
        ResultJson.writeFields(generator, result);
        ResultJson.writeExplanationFields(generator, result, route.role);
        generator.writeEndObject();
    }
}
