package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.net.Json;
import org.hopproof.router.enforcement.EnforcementRules;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code enforcement} commands. Each change prints the settings as they are afterwards. */
@Command(
        name = "enforcement",
        description = "Shows or changes which routes a network's routers reject.",
        subcommands = FiltersCommand.class)
public final class EnforcementCommand {
    @Spec
    private CommandSpec spec;

    static final class ModeOptions {
        @Parameters(paramLabel = "enforce|report-only", description = "report-only lists routes and changes none.")
        private String mode;

        @Option(names = "--router", paramLabel = "ADDRESS", description = "Only this router. Default: all.")
        private @Nullable String router;
    }

    static final class LimitOptions {
        @Parameters(
                paramLabel = "COUNT",
                arity = "0..1",
                description = "Default: " + EnforcementRules.DEFAULT_MAX_UNROUTED_PREFIXES + ".")
        private @Nullable Integer prefixCount;
    }

    static final class ExemptionOptions {
        @Option(names = "--prefix", paramLabel = "PREFIX", description = "Routes for exactly this prefix.")
        private @Nullable String prefix;

        @Option(names = "--max-length", paramLabel = "BITS", description = "Also more specific ones up to this length.")
        private @Nullable Integer maxLength;

        @Option(names = "--origin", paramLabel = "ASN", description = "Routes that this network originates.")
        private @Nullable String origin;

        @Option(names = "--neighbor", paramLabel = "ASN", description = "Routes from this neighbor.")
        private @Nullable String neighbor;

        @Option(names = "--leaker", paramLabel = "ASN", description = "Routes that only this network leaks.")
        private @Nullable String leaker;

        @Option(names = "--comment", paramLabel = "TEXT", required = true, description = "The reason.")
        private String comment;

        @Option(
                names = "--expires",
                paramLabel = "DURATION|TIME",
                description = "Such as 36h, 7d or 2030-01-31T12:00:00Z. Default: never.")
        private @Nullable String expiry;

        ObjectNode createBody() {
            return Json.MAPPER
                    .createObjectNode()
                    .put("prefix", prefix)
                    .put("max_length", maxLength)
                    .put("origin", origin)
                    .put("neighbor", neighbor)
                    .put("leaker", leaker)
                    .put("comment", comment)
                    .put("expires", expiry);
        }
    }

    static final class IdArgument {
        @Parameters(paramLabel = "ID", description = "As 'enforcement show' prints it.")
        private String id;
    }

    @Command(name = "show", description = "Prints the mode, the limit, the exemptions and each router's counts.")
    void showSettings(@Mixin RequestOptions options, @Mixin OutdatedOption outdated) throws IOException {
        printReport(options, options.target.createReadClient().get(outdated.appendTo("enforcement"), JsonNode.class));
    }

    @Command(name = "routes", description = "Lists the routes that are rejected, or would be, or are exempt.")
    void listRoutes(@Mixin RequestOptions options) throws IOException {
        ApiClient client = options.target.createReadClient();
        PrintWriter output = spec.commandLine().getOut();
        String cursor = null;
        do {
            JsonNode page = client.get(
                    "enforcement/routes?limit=5000" + LeakFilterOptions.formatParameter("cursor", cursor),
                    JsonNode.class);
            output.print(page.path("routes")
                    .valueStream()
                    .map(route -> (options.isJson ? route.toString() : formatRoute(route)) + "\n")
                    .collect(Collectors.joining()));
            cursor = page.path("next_cursor").textValue();
        } while (!output.checkError() && !System.out.checkError() && cursor != null);
    }

    @Command(name = "mode", description = "Switches the sessions between enforcing and only reporting, at once.")
    void setMode(@Mixin RequestOptions options, @Mixin ModeOptions mode) throws IOException {
        ObjectNode body = Json.MAPPER.createObjectNode().put("mode", mode.mode).put("router", mode.router);
        sendChange(options, HttpMethod.PUT, "mode", body);
    }

    @Command(
            name = "limit",
            description =
                    "Sets how many prefixes from one neighbor a router may lose. Past it, the incident that exceeds it keeps them.")
    void setLimit(@Mixin RequestOptions options, @Mixin LimitOptions limit) throws IOException {
        if (limit.prefixCount == null) {
            sendChange(options, HttpMethod.DELETE, "limit", null);
        } else {
            sendChange(options, HttpMethod.PUT, "limit", Map.of("max_unrouted_prefixes", limit.prefixCount));
        }
    }

    @Command(name = "exempt", description = "Keeps in use the routes that meet all of the given conditions.")
    void addExemption(@Mixin RequestOptions options, @Mixin ExemptionOptions exemption) throws IOException {
        sendChange(options, HttpMethod.POST, "exemptions", exemption.createBody());
    }

    @Command(name = "unexempt", description = "Removes an exemption.")
    void removeExemption(@Mixin RequestOptions options, @Mixin IdArgument argument) throws IOException {
        sendChange(
                options, HttpMethod.DELETE, "exemptions?" + LeakFilterOptions.formatParameter("id", argument.id), null);
    }

    @Command(
            name = "release",
            description = "Ends the rejections that the network's hosts hold while the log is stale. It needs no log.")
    int releaseHolds(@Mixin RequestOptions options) throws IOException {
        int exitCode = ExitCode.OK;
        for (ClientProfile profile : options.target.loadAllProfiles()) {
            try {
                JsonNode release =
                        new ApiClient(profile).send(HttpMethod.POST, "enforcement/release", null, JsonNode.class);
                spec.commandLine()
                        .getOut()
                        .println(
                                options.isJson
                                        ? release
                                        : "AS%s: released %s held routes at %s"
                                                .formatted(
                                                        release.path("asn"),
                                                        release.path("released_count"),
                                                        profile.httpAddress()));
            } catch (IOException e) {
                spec.commandLine()
                        .getErr()
                        .println("error: the host at " + profile.httpAddress() + " keeps its holds: " + e.getMessage());
                exitCode = ExitCode.SOFTWARE;
            }
        }
        return exitCode;
    }

    private void sendChange(RequestOptions options, HttpMethod method, String path, @Nullable Object body)
            throws IOException {
        printReport(options, options.target.createClient().send(method, "enforcement/" + path, body, JsonNode.class));
    }

    private void printReport(RequestOptions options, JsonNode report) {
        if (report.path("may_be_outdated").asBoolean()) {
            spec.commandLine()
                    .getErr()
                    .println("warning: the log has not confirmed these settings, so they may lack a change");
        }
        if (!report.path("exemption_matches").asBoolean(true)) {
            spec.commandLine().getErr().println("warning: the exemption matches no route that leaks now");
        }
        PrintWriter output = spec.commandLine().getOut();
        if (options.isJson) {
            output.println(report);
            return;
        }
        output.println("AS" + report.path("asn") + ": " + formatLabel(report.path("mode")) + "; at most "
                + report.path("max_unrouted_prefixes")
                + " prefixes from each neighbor of a router are left without a route");
        report.path("router_modes")
                .forEachEntry((address, mode) -> output.println("mode of " + address + ": " + formatLabel(mode)));
        report.path("routers").forEach(router -> output.println(formatRouter(router)));
        report.path("exemptions").forEach(exemption -> output.println(formatExemption(exemption)));
    }

    private static String formatLabel(JsonNode label) {
        return label.asText().replace('_', '-');
    }

    private static String formatRouter(JsonNode router) {
        return "router %s: %s; %s leaks, %s malformed, %s exempt; %s prefixes with no other route%s"
                .formatted(
                        router.path("address").asText(),
                        formatLabel(router.path("mode")),
                        router.path("leak_count"),
                        router.path("malformed_count"),
                        router.path("exempt_count"),
                        router.path("unrouted_prefix_count"),
                        router.path("is_over_limit").asBoolean() ? ", which is over the limit" : "");
    }

    private static String formatExemption(JsonNode exemption) {
        return "exemption " + exemption.path("id").asText() + ": "
                + Stream.of("prefix", "max_length", "origin", "neighbor", "leaker", "expires")
                        .filter(exemption::hasNonNull)
                        .map(field -> field + " " + exemption.path(field).asText())
                        .collect(Collectors.joining(", "))
                + "  # " + exemption.path("comment").asText();
    }

    private static String formatRoute(JsonNode route) {
        return route.path("router").asText() + "  " + route.path("prefix").asText() + "  "
                + RoutesCommand.joinAsns(route.path("as_path"), "") + "  "
                + route.path("cause").asText()
                + (route.hasNonNull("leaker") ? " by AS" + route.path("leaker") : "") + "  "
                + formatLabel(route.path("action"))
                + (route.path("leak_held").asBoolean() ? " (leak_held)" : "")
                + (route.hasNonNull("exemption") ? " " + route.path("exemption").asText() : "")
                + (route.path("is_unrouted").asBoolean() ? "  no other route" : "");
    }
}
