package org.hopproof.formats.text;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.SerializedString;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Evidence;
import org.hopproof.core.verdict.HopType;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.net.Json;

/**
 * The JSON form of a result. {@code leak_held}, {@code lacks_link_token}, {@code detail}, {@code evidence} (base64) and a hop's {@code
 * aspa_citations} appear only when the result has them.
 */
public final class ResultJson {
    // Names and labels are encoded once: a batch writes about 50 of them for each route.
    private static final SerializableString VERDICT = new SerializedString("verdict");
    private static final SerializableString REASON = new SerializedString("reason");
    private static final SerializableString RAMP_CHECK = new SerializedString("ramp_check");
    private static final SerializableString LEAK_PROVEN = new SerializedString("leak_proven");
    private static final SerializableString HOPS = new SerializedString("hops");
    private static final SerializableString FROM = new SerializedString("from");
    private static final SerializableString TO = new SerializedString("to");
    private static final SerializableString TYPE = new SerializedString("type");
    private static final SerializableString CITATIONS = new SerializedString("citations");
    private static final SerializableString ASN = new SerializedString("asn");
    private static final SerializableString EPOCH = new SerializedString("epoch");
    private static final SerializableString ANSWER = new SerializedString("answer");
    private static final SerializableString[] VERDICTS = encodeLabels(Verdict.values());
    private static final SerializableString[] REASONS = encodeLabels(Reason.values());
    private static final SerializableString[] HOP_TYPES = encodeLabels(HopType.values());
    private static final SerializableString[] ANSWERS = encodeLabels(Answer.values());

    private ResultJson() {}

    private static SerializableString[] encodeLabels(Enum<?>[] constants) {
        return Arrays.stream(constants)
                .map(constant -> new SerializedString(Labels.format(constant)))
                .toArray(SerializableString[]::new);
    }

    /** Returns one object on one line. */
    public static String format(Result result) {
        StringWriter text = new StringWriter();
        try (JsonGenerator generator = Json.MAPPER.createGenerator(text)) {
            write(generator, result);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return text.toString();
    }

    /** Writes one object, without a line end. */
    public static void write(JsonGenerator generator, Result result) throws IOException {
        generator.writeStartObject();
        writeFields(generator, result);
        generator.writeEndObject();
    }

    /** Writes the fields of {@code result} into an open object, to which the caller may add its own. */
    public static void writeFields(JsonGenerator generator, Result result) throws IOException {
        writeLabel(generator, VERDICT, VERDICTS[result.verdict.ordinal()]);
        generator.writeFieldName(REASON);
        if (result.reason == Reason.NONE) {
            generator.writeNull();
        } else {
            generator.writeString(REASONS[result.reason.ordinal()]);
        }
        writeLabel(generator, RAMP_CHECK, VERDICTS[result.rampCheck.ordinal()]);
        generator.writeFieldName(LEAK_PROVEN);
        generator.writeBoolean(result.leakProven);
        if (result.leakHeld) {
            generator.writeBooleanField("leak_held", true);
        }
        if (result.lacksLinkToken) {
            generator.writeBooleanField("lacks_link_token", true);
        }
        generator.writeFieldName(HOPS);
        generator.writeStartArray();
        for (int hop = 0; hop < result.hopCount; hop++) {
            writeHop(generator, result, hop);
        }
        generator.writeEndArray();
        if (result.detail != null) {
            generator.writeStringField("detail", result.detail);
        }
        if (!result.evidence.isEmpty()) {
            generator.writeArrayFieldStart("evidence");
            for (Evidence evidence : result.evidence) {
                writeEvidence(generator, evidence);
            }
            generator.writeEndArray();
        }
    }

    /**
     * Writes {@code role} and {@code explanation}. A proven leak adds the indices {@code leak_hops}, the first of them
     * as {@code leak_hop}, {@code leaker} and, if there are any, {@code possibly_incomplete_policies}.
     *
     * @param statedRole the role of the update
     */
    public static void writeExplanationFields(JsonGenerator generator, Result result, Role statedRole)
            throws IOException {
        if (result.verdict != Verdict.REFUSED) {
            generator.writeStringField("role", ResultText.formatRole(result, statedRole));
        }
        generator.writeStringField("explanation", ResultText.describeCause(result, statedRole));
        int[] leakHops = VerdictRules.findLeakHops(result, statedRole);
        if (leakHops.length > 0) {
            generator.writeNumberField("leak_hop", leakHops[0]);
            generator.writeFieldName("leak_hops");
            generator.writeArray(leakHops, 0, leakHops.length);
            generator.writeNumberField("leaker", Asn.toLong(ResultText.findLeaker(result, leakHops[0])));
            List<Long> asns = ResultText.findPossiblyIncompletePolicies(result, statedRole);
            if (!asns.isEmpty()) {
                generator.writeFieldName("possibly_incomplete_policies");
                generator.writeArray(asns.stream().mapToLong(Long::longValue).toArray(), 0, asns.size());
            }
        }
    }

    private static void writeHop(JsonGenerator generator, Result result, int hop) throws IOException {
        generator.writeStartObject();
        writeUnsigned(generator, FROM, result.asns[hop]);
        writeUnsigned(generator, TO, result.asns[hop + 1]);
        writeLabel(generator, TYPE, HOP_TYPES[result.getHopType(hop).ordinal()]);
        generator.writeFieldName(CITATIONS);
        generator.writeStartArray();
        writeCitation(generator, result.asns[hop], result.getSenderEpoch(hop), result.getSenderAnswer(hop));
        writeCitation(generator, result.asns[hop + 1], result.getReceiverEpoch(hop), result.getReceiverAnswer(hop));
        generator.writeEndArray();
        if (result.getAspaCode(hop) != 0) {
            generator.writeArrayFieldStart("aspa_citations");
            writeAspaCitation(generator, result.asns[hop], result.getSenderAspaAnswer(hop));
            writeAspaCitation(generator, result.asns[hop + 1], result.getReceiverAspaAnswer(hop));
            generator.writeEndArray();
        }
        generator.writeEndObject();
    }

    private static void writeAspaCitation(JsonGenerator generator, int asn, Answer answer) throws IOException {
        if (answer != Answer.NONE) {
            generator.writeStartObject();
            writeUnsigned(generator, ASN, asn);
            writeLabel(generator, ANSWER, ANSWERS[answer.ordinal()]);
            generator.writeEndObject();
        }
    }

    private static void writeCitation(JsonGenerator generator, int asn, int epoch, Answer answer) throws IOException {
        if (answer != Answer.NONE) {
            generator.writeStartObject();
            writeUnsigned(generator, ASN, asn);
            writeUnsigned(generator, EPOCH, epoch);
            writeLabel(generator, ANSWER, ANSWERS[answer.ordinal()]);
            generator.writeEndObject();
        }
    }

    private static void writeEvidence(JsonGenerator generator, Evidence evidence) throws IOException {
        generator.writeStartObject();
        writeUnsigned(generator, ASN, evidence.asn());
        writeUnsigned(generator, EPOCH, evidence.epoch());
        generator.writeNumberField("subject", Asn.toLong(evidence.subject()));
        generator.writeBinaryField("opening", evidence.opening());
        if (evidence.peerKey() != null) {
            generator.writeBinaryField("peer_key", evidence.peerKey());
        }
        generator.writeEndObject();
    }

    private static void writeUnsigned(JsonGenerator generator, SerializableString name, int value) throws IOException {
        generator.writeFieldName(name);
        generator.writeNumber(Integer.toUnsignedLong(value));
    }

    private static void writeLabel(JsonGenerator generator, SerializableString name, SerializableString label)
            throws IOException {
        generator.writeFieldName(name);
        generator.writeString(label);
    }

    /**
     * Reads a result; unknown fields are ignored.
     *
     * @throws BadInputException if a field is missing, the hops do not form a path, or a citation is of neither end
     */
    public static Result read(JsonNode object) {
        Result result = new Result();
        JsonNode hops = object.path("hops");
        if (!hops.isArray()) {
            throw new BadInputException("hops is missing or not a list");
        }
        result.reset(hops.size());
        result.verdict = readLabel(Verdict.class, object, "verdict");
        result.reason = object.hasNonNull("reason") ? readLabel(Reason.class, object, "reason") : Reason.NONE;
        result.rampCheck = readLabel(Verdict.class, object, "ramp_check");
        result.leakProven = object.path("leak_proven").asBoolean(result.verdict == Verdict.INVALID);
        result.leakHeld = object.path("leak_held").asBoolean();
        result.lacksLinkToken = object.path("lacks_link_token").asBoolean();
        result.detail = object.path("detail").textValue();
        for (int hop = 0; hop < hops.size(); hop++) {
            readHop(hops.get(hop), result, hop);
        }
        result.evidence = object.path("evidence")
                .valueStream()
                .map(ResultJson::readEvidence)
                .toList();
        return result;
    }

    private static void readHop(JsonNode object, Result result, int hop) {
        int sender = JsonValues.readAsn("from", object.path("from"));
        int receiver = JsonValues.readAsn("to", object.path("to"));
        if (hop > 0 && result.asns[hop] != sender) {
            throw new BadInputException("hops[" + hop + "] starts at " + Asn.format(sender)
                    + ", but the hop before it ends at " + Asn.format(result.asns[hop]));
        }
        result.asns[hop] = sender;
        result.asns[hop + 1] = receiver;
        Answer[] answers = {Answer.NONE, Answer.NONE};
        int[] epochs = new int[2];
        for (JsonNode citation : object.path("citations")) {
            epochs[readAnswer(citation, result, hop, answers)] = readEpoch(citation);
        }
        result.setHop(hop, readLabel(HopType.class, object, "type"), answers[0], epochs[0], answers[1], epochs[1]);
        Answer[] aspaAnswers = {Answer.NONE, Answer.NONE};
        for (JsonNode citation : object.path("aspa_citations")) {
            if (answers[readAnswer(citation, result, hop, aspaAnswers)] != Answer.NONE) {
                throw new BadInputException("hops[" + hop + "] cites the ASPA record of a network that answered");
            }
        }
        result.setAspaAnswers(hop, aspaAnswers[0], aspaAnswers[1]);
    }

    /** Stores the answer of {@code citation} in {@code answers} and returns its index: 0 for the sender, else 1. */
    private static int readAnswer(JsonNode citation, Result result, int hop, Answer[] answers) {
        int asn = JsonValues.readAsn("asn", citation.path("asn"));
        int end = asn == result.asns[hop] ? 0 : 1;
        if (asn != result.asns[hop + end] || answers[end] != Answer.NONE) {
            throw new BadInputException(
                    "hops[" + hop + "] cites " + Asn.format(asn) + " twice, or it is neither end of the hop");
        }
        answers[end] = readLabel(Answer.class, citation, "answer");
        return end;
    }

    private static Evidence readEvidence(JsonNode object) {
        return new Evidence(
                JsonValues.readAsn("asn", object.path("asn")),
                readEpoch(object),
                JsonValues.readAsn("subject", object.path("subject")),
                readBinary(object, "opening"),
                object.hasNonNull("peer_key") ? readBinary(object, "peer_key") : null);
    }

    private static int readEpoch(JsonNode object) {
        JsonNode epoch = object.path("epoch");
        if (!epoch.isIntegralNumber() || !epoch.canConvertToInt()) {
            throw new BadInputException("epoch '" + JsonValues.abbreviate(epoch.toString()) + "' is not an integer");
        }
        return epoch.intValue();
    }

    private static byte[] readBinary(JsonNode object, String field) {
        try {
            return Base64.getDecoder().decode(object.path(field).asText("?"));
        } catch (IllegalArgumentException e) {
            throw new BadInputException(field + " is missing or not base64", e);
        }
    }

    private static <E extends Enum<E>> E readLabel(Class<E> type, JsonNode object, String field) {
        return Labels.parse(type, field, object.path(field).asText());
    }
}
