package org.hopproof.gateway.format;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Json;

/**
 * Reads ASPA records from the JSON output of Routinator and rpki-client. The ROAs, which are most of such a file,
 * are skipped without being held in memory.
 */
public final class AspaJson {
    private AspaJson() {}

    /**
     * Returns the union of the providers in every record of {@code customer}, across address families. An AS0 record
     * gives no provider.
     *
     * @throws BadInputException if there is no such record, so that a wrong file cannot erase the providers
     */
    public static int[] readProviders(Reader input, int customer) throws IOException {
        List<JsonNode> records = readRecords(input).stream()
                .filter(record ->
                        JsonValues.readAsn("customer", selectField(record, "customer", "customer_asid")) == customer)
                .toList();
        if (records.isEmpty()) {
            throw new BadInputException("no ASPA record has " + Asn.format(customer) + " as its customer");
        }
        IntArrayList providers = new IntArrayList();
        for (JsonNode record : records) {
            JsonNode list = selectField(record, "providers", "provider_set");
            if (!list.isArray()) {
                throw new BadInputException("the ASPA record of " + Asn.format(customer) + " has no providers list");
            }
            list.forEach(provider -> providers.add(
                    JsonValues.readAsn("providers", provider.isObject() ? provider.path("asid") : provider)));
        }
        return providers.intStream().filter(asn -> asn != 0).distinct().toArray();
    }

    private static List<JsonNode> readRecords(Reader input) throws IOException {
        List<JsonNode> records = new ArrayList<>();
        try (JsonParser parser = Json.MAPPER.createParser(input)) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                throw new BadInputException("expected a JSON object with aspas or provider_authorizations");
            }
            for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
                parser.nextToken();
                if (field.equals("aspas") || field.equals("provider_authorizations")) {
                    collectRecords(Json.MAPPER.readTree(parser), records);
                } else {
                    parser.skipChildren();
                }
            }
        } catch (JacksonException e) {
            throw new BadInputException(Json.describeError(e), e);
        }
        return records;
    }

    /** Older rpki-client versions have one list for each address family. */
    private static void collectRecords(JsonNode value, List<JsonNode> records) {
        if (value.isArray()) {
            value.forEach(records::add);
        } else {
            value.forEach(family -> collectRecords(family, records));
        }
    }

    private static JsonNode selectField(JsonNode record, String name, String alternativeName) {
        return record.path(record.has(name) ? name : alternativeName);
    }
}
