package org.hopproof.formats.text;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.Reader;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Json;
import org.jspecify.annotations.Nullable;

/**
 * Reads ASPA records from the JSON output of Routinator, rpki-client and FORT, from a list of such records, or from
 * a single one. The ROAs, which are most of a validator's output, are skipped without being held in memory.
 */
public final class AspaJson {
    public static final String NO_RECORDS_MESSAGE =
            "no ASPA record has been found: expected a JSON object with aspas, aspa or"
                    + " provider_authorizations. Routinator before 0.16 writes them only with --enable-aspa";

    private static final int MAX_RECORD_COUNT = 1_000_000;

    /** Older rpki-client versions have one list for each address family. */
    private static final Set<String> LIST_FIELDS = Set.of("aspas", "provider_authorizations", "ipv4", "ipv6");

    private static final Set<String> RECORD_FIELDS = Set.of(
            "customer", "customer_asid", "providers", "provider_set", "expires", "valid_until", "validation", "source");

    /**
     * One record.
     *
     * @param providers empty for an AS0 record
     * @param expirySeconds the Unix time at which it expires, or {@link Long#MAX_VALUE}
     * @param defect why it never counts, or null
     */
    public record Attestation(
            int[] providers, long expirySeconds, @Nullable String defect) {
        boolean isValid(long nowSeconds) {
            return defect == null && expirySeconds > nowSeconds;
        }
    }

    /** @param generated when the validator produced the document, if it says so */
    public record Document(
            Map<Integer, List<Attestation>> attestationsByCustomer,
            @Nullable Instant generated) {
        /** Returns the union of each customer's valid records. As the ASPA draft requires, other records have no effect. */
        public Map<Integer, int[]> computeProviders(long nowSeconds) {
            Map<Integer, int[]> providersByCustomer = new HashMap<>();
            attestationsByCustomer.forEach((customer, attestations) -> {
                List<Attestation> valid = attestations.stream()
                        .filter(attestation -> attestation.isValid(nowSeconds))
                        .toList();
                if (!valid.isEmpty()) {
                    providersByCustomer.put(
                            customer,
                            valid.stream()
                                    .flatMapToInt(attestation -> IntStream.of(attestation.providers()))
                                    .distinct()
                                    .toArray());
                }
            });
            return providersByCustomer;
        }

        /** Returns the Unix time at which the next valid record expires, or {@link Long#MAX_VALUE}. */
        public long findNextExpiry(long nowSeconds) {
            return attestationsByCustomer.values().stream()
                    .flatMap(List::stream)
                    .filter(attestation -> attestation.isValid(nowSeconds))
                    .mapToLong(Attestation::expirySeconds)
                    .min()
                    .orElse(Long.MAX_VALUE);
        }
    }

    private final Map<Integer, List<Attestation>> attestations = new HashMap<>();
    private @Nullable Instant generated;
    private int recordCount;
    private boolean hasRecordList;

    private AspaJson() {}

    /**
     * Returns the providers that the valid records of {@code customer} name.
     *
     * @throws BadInputException if there is no such record at {@code now}
     */
    public static int[] readProviders(Reader input, int customer, Instant now) throws IOException {
        Document document = readDocument(input);
        int[] providers = document.computeProviders(now.getEpochSecond()).get(customer);
        if (providers != null) {
            return providers;
        }
        List<Attestation> attestations = document.attestationsByCustomer().get(customer);
        if (attestations == null) {
            throw new BadInputException("no ASPA record has " + Asn.format(customer) + " as its customer");
        }
        Attestation first = attestations.get(0);
        throw new BadInputException("the ASPA record of " + Asn.format(customer) + " "
                + (first.defect() != null
                        ? first.defect()
                        : "expired at " + Instant.ofEpochSecond(first.expirySeconds()))
                + "; import a validator's current output, or use 'policy set --providers'");
    }

    /** @throws BadInputException if any record is malformed, or the document has no list of ASPA records */
    public static Document readDocument(Reader input) throws IOException {
        Document document = findDocument(input);
        if (document == null) {
            throw new BadInputException(NO_RECORDS_MESSAGE);
        }
        return document;
    }

    /**
     * Returns null for complete JSON without a list of ASPA records.
     *
     * @throws BadInputException if {@code input} is empty or not valid JSON, or any record is malformed
     */
    public static @Nullable Document findDocument(Reader input) throws IOException {
        AspaJson reader = new AspaJson();
        try (JsonParser parser = JsonObjects.COMMENTED_READER.createParser(input)) {
            if (parser.nextToken() == null) {
                throw new BadInputException("the document is empty, so no ASPA record has been found");
            }
            do {
                reader.readValue(parser);
            } while (parser.nextToken() != null);
        } catch (JacksonException e) {
            throw new BadInputException(Json.describeError(e), e);
        }
        return reader.hasRecordList || reader.recordCount > 0
                ? new Document(reader.attestations, reader.generated)
                : null;
    }

    /** Reads a record, or a list or an object that holds records. */
    private void readValue(JsonParser parser) throws IOException {
        if (parser.currentToken() == JsonToken.START_ARRAY) {
            hasRecordList = true;
            while (parser.nextToken() != JsonToken.END_ARRAY) {
                readValue(parser);
            }
            return;
        }
        if (parser.currentToken() != JsonToken.START_OBJECT) {
            throw new BadInputException("expected a JSON object with aspas or provider_authorizations, or an ASPA"
                    + " record, but found '" + JsonValues.abbreviate(parser.getText()) + "'");
        }
        ObjectNode record = Json.MAPPER.createObjectNode();
        for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
            parser.nextToken();
            if (LIST_FIELDS.contains(field)) {
                readValue(parser);
            } else if (field.equals("aspa") && parser.hasToken(JsonToken.START_OBJECT)) {
                readProvidersByCustomer(parser);
            } else if (RECORD_FIELDS.contains(field)) {
                record.set(field, Json.MAPPER.readTree(parser));
            } else if (field.equals("metadata")) {
                generated = readGenerationTime(Json.MAPPER.readTree(parser));
            } else {
                parser.skipChildren();
            }
        }
        if (Stream.of("customer", "customer_asid", "providers", "provider_set").anyMatch(record::has)) {
            addRecord(record);
        }
    }

    /** FORT's form. */
    private void readProvidersByCustomer(JsonParser parser) throws IOException {
        hasRecordList = true;
        for (String customer = parser.nextFieldName(); customer != null; customer = parser.nextFieldName()) {
            parser.nextToken();
            addRecord(Json.MAPPER
                    .createObjectNode()
                    .put("customer", customer)
                    .set("providers", Json.MAPPER.readTree(parser)));
        }
    }

    private void addRecord(JsonNode record) {
        if (++recordCount > MAX_RECORD_COUNT) {
            throw new BadInputException("the document exceeds the limit of " + MAX_RECORD_COUNT + " ASPA records");
        }
        int customer = JsonValues.readAsn("customer", selectField(record, "customer", "customer_asid"));
        JsonNode list = selectField(record, "providers", "provider_set");
        if (!list.isArray()) {
            throw new BadInputException("the ASPA record of " + Asn.format(customer) + " has no providers list");
        }
        int[] providers = list.valueStream()
                .mapToInt(entry -> JsonValues.readAsn("providers", entry.isObject() ? entry.path("asid") : entry))
                .filter(asn -> asn != 0)
                .distinct()
                .toArray();
        attestations
                .computeIfAbsent(customer, unused -> new ArrayList<>(1))
                .add(new Attestation(providers, readExpiry(record), findDefect(record, list)));
    }

    /** {@code validation} is from {@code rpki-client -f}. An empty list is an error in the RTR protocol (8210bis, 5.12). */
    private static @Nullable String findDefect(JsonNode record, JsonNode providers) {
        if (!record.path("validation").asText("OK").equals("OK")) {
            return "has failed validation";
        }
        return providers.isEmpty() ? "has an empty list of providers, where a network without any lists AS0" : null;
    }

    /** {@code valid_until} is from {@code rpki-client -f}, and {@code source} from Routinator's jsonext. */
    private static long readExpiry(JsonNode record) {
        // A merged record lists the providers of all its objects, so it denies none wrongly while one of them is valid.
        LongStream endTimes = record.path("source").valueStream().mapToLong(AspaJson::readEndTime).max().stream();
        LongStream expiries = Stream.of("expires", "valid_until")
                .mapToLong(field -> record.path(field).asLong(Long.MAX_VALUE));
        return Math.max(0, LongStream.concat(endTimes, expiries).min().orElseThrow());
    }

    /** An object has its own validity and that of its chain. */
    private static long readEndTime(JsonNode object) {
        return object.findValuesAsText("notAfter").stream()
                .mapToLong(text -> parseTime("notAfter", text).getEpochSecond())
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Routinator writes {@code generated}, in Unix seconds, and rpki-client {@code buildtime}. */
    private static @Nullable Instant readGenerationTime(JsonNode metadata) {
        if (metadata.path("generated").asLong() > 0) {
            return Instant.ofEpochSecond(Math.min(metadata.path("generated").asLong(), 1L << 40));
        }
        String text = metadata.path("buildtime").asText();
        return text.isEmpty() ? null : parseTime("buildtime", text);
    }

    private static Instant parseTime(String field, String text) {
        try {
            return OffsetDateTime.parse(text).toInstant();
        } catch (DateTimeParseException e) {
            throw new BadInputException(field + " '" + JsonValues.abbreviate(text) + "' is not an RFC 3339 time", e);
        }
    }

    private static JsonNode selectField(JsonNode record, String name, String alternativeName) {
        return record.path(record.has(name) ? name : alternativeName);
    }
}
