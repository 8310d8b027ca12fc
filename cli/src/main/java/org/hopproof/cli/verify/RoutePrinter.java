package org.hopproof.cli.verify;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.Writer;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.formats.evidence.EvidenceAudit;
import org.hopproof.formats.text.JsonLines;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.formats.text.ResultText;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.net.Json;

/** Writes verified routes, for people or as JSON Lines. Not thread-safe. */
final class RoutePrinter {
    private final Writer output;
    private final JsonGenerator generator;
    private final boolean isJson;

    RoutePrinter(Writer output, boolean isJson) throws IOException {
        this.output = output;
        this.isJson = isJson;
        generator = Json.MAPPER.createGenerator(output).setRootValueSeparator(null);
    }

    void printRoute(Route route) throws IOException {
        Result result = requireNonNull(route.result);
        if (isJson) {
            generator.writeStartObject();
            finishJson(route, result);
        } else if (route.number == 0) {
            printLines("", ResultText.explain(result, route.getStatedRole()));
        } else if (result.leakProven) {
            printLines(describeRoute(route), ResultText.explain(result, route.getStatedRole()));
        } else {
            output.write(describeRoute(route) + ResultText.summarize(result, route.getStatedRole()) + "\n");
        }
    }

    private void printLines(String start, Iterable<String> lines) throws IOException {
        output.write(start + String.join("\n", lines) + "\n");
    }

    /** Writes a line of an evidence file. */
    void saveRoute(Route route) throws IOException {
        generator.writeStartObject();
        generator.writeNumberField("version", EvidenceAudit.FORMAT_VERSION);
        finishJson(route, requireNonNull(route.result));
    }

    private void finishJson(Route route, Result result) throws IOException {
        ResultJson.writeFields(generator, result);
        ResultJson.writeExplanationFields(generator, result, route.getStatedRole());
        if (route.number != 0) {
            generator.writeNumberField("line", route.number);
        }
        if (route.request != null) {
            generator.writeNumberField(
                    "verifier", Asn.toLong(route.request.profile().asn()));
        }
        if (route.update != null) {
            UpdateJson.writeRouteFields(generator, route.update);
        }
        generator.writeEndObject();
        JsonLines.endLine(generator);
    }

    private static String describeRoute(Route route) {
        StringBuilder text = new StringBuilder().append(route.number).append(':');
        Update update = route.update;
        if (update != null) {
            if (update.ipVersion != 0) {
                text.append(' ').append(PrefixText.format(update));
            }
            for (int index = 0; index < update.pathLength; index++) {
                text.append(' ').append(Asn.toLong(update.path[index]));
            }
            text.append(':');
        }
        return text.append(' ').toString();
    }

    void flush() throws IOException {
        generator.flush();
    }
}
