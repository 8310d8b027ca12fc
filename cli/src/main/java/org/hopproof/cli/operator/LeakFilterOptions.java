package org.hopproof.cli.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.hopproof.cli.TargetOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.http.api.ApiClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the listings of leaking routes and of incidents share: the target, the filters and the paging. */
final class LeakFilterOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Option(names = "--incident", paramLabel = "ID", description = "Only this incident.")
    private @Nullable String incident;

    @Option(names = "--leaker", paramLabel = "ASN", description = "Only what this network leaked.")
    private @Nullable String leaker;

    @Option(names = "--neighbor", paramLabel = "ASN", description = "Only what this neighbor sent.")
    private @Nullable String neighbor;

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "Only this prefix and more specific ones.")
    private @Nullable String prefix;

    @Option(names = "--limit", paramLabel = "COUNT", description = "The most entries to print (default: all).")
    private long limit = Long.MAX_VALUE;

    @Option(names = "--json", description = "Prints JSON Lines.")
    private boolean isJson;

    ApiClient createClient() throws IOException {
        return target.createReadClient();
    }

    static String formatParameter(String name, @Nullable String value) {
        return value == null ? "" : "&" + name + "=" + URLEncoder.encode(value, UTF_8);
    }

    /** Prints the one response of {@code path}, which takes the limit and no filter. */
    void printReport(String path, BiConsumer<JsonNode, PrintWriter> textPrinter) throws IOException {
        if (incident != null || leaker != null || neighbor != null || prefix != null) {
            throw new BadInputException("--incident, --leaker, --neighbor and --prefix apply only to --leaks");
        }
        JsonNode report = createClient().get(limit == Long.MAX_VALUE ? path : path + "?limit=" + limit, JsonNode.class);
        if (isJson) {
            spec.commandLine().getOut().println(report);
        } else {
            textPrinter.accept(report, spec.commandLine().getOut());
        }
    }

    /**
     * Prints the entries in {@code field} of every page. {@code pathAndQuery} must end in a query, and set
     * {@code limit} to the page size.
     */
    void printEntries(String pathAndQuery, String field, Function<JsonNode, String> formatter) throws IOException {
        if (limit < 1) {
            throw new BadInputException("--limit " + limit + " is not at least 1");
        }
        ApiClient client = createClient();
        PrintWriter output = spec.commandLine().getOut();
        String request = pathAndQuery
                + formatParameter("incident", incident)
                + formatParameter("leaker", leaker)
                + formatParameter("neighbor", neighbor)
                + formatParameter("prefix", prefix);
        long printedCount = 0;
        String cursor = null;
        do {
            JsonNode page = client.get(request + formatParameter("cursor", cursor), JsonNode.class);
            StringBuilder lines = new StringBuilder();
            for (int index = 0; index < page.path(field).size() && printedCount < limit; index++, printedCount++) {
                JsonNode entry = page.path(field).get(index);
                lines.append(isJson ? entry.toString() : formatter.apply(entry)).append('\n');
            }
            output.print(lines);
            cursor = page.path("next_cursor").textValue();
        } while (!output.checkError() && !System.out.checkError() && cursor != null && printedCount < limit);
        if (printedCount == 0 && !isJson) {
            spec.commandLine().getErr().println("no " + field + " match");
        }
    }
}
