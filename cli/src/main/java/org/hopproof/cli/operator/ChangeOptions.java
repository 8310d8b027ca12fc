package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Objects;
import java.util.stream.Collectors;
import org.hopproof.cli.TargetOptions;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.ApiException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that change a policy share: the target, the dry run and the report. */
final class ChangeOptions {
    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Option(
            names = "--dry-run",
            description = "Shows the difference, the watched routes whose verdict would change, and this network's"
                    + " routes that others would see as leaks.")
    private boolean isDryRun;

    @Option(
            names = "--force",
            description =
                    "Commits a change that drops a provider in use, makes this node reject routes that it accepts, or whose sealed answers no relay takes.")
    private boolean isForced;

    @Option(
            names = "--expected-version",
            paramLabel = "VERSION",
            description = "Refuses the change unless the policy has this version, as 'policy show' prints it.")
    private @Nullable Long expectedVersion;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean isJson;

    int getAsn() throws IOException {
        return target.loadProfile().asn();
    }

    /** Sends {@code change} and prints the report, which for a real change follows the log's acknowledgement. A
     * refused change prints the report of its dry run, and fails. */
    void submitChange(PolicyChange change) throws IOException {
        sendRequest(HttpMethod.PATCH, "policy?", change.toJson());
    }

    ApiClient createClient() throws IOException {
        return target.createClient();
    }

    /** Like {@link #submitChange(PolicyChange)}, for a change that derives from the policy of {@code baseVersion}. */
    void submitChange(PolicyChange change, long baseVersion) throws IOException {
        expectedVersion = Objects.requireNonNullElse(expectedVersion, baseVersion);
        submitChange(change);
    }

    /** Like {@link #submitChange(PolicyChange)}, for the lists of an earlier version. */
    void submitRollback(long version) throws IOException {
        sendRequest(HttpMethod.POST, "policy/rollback?version=" + version + "&", null);
    }

    private void sendRequest(HttpMethod method, String pathPrefix, @Nullable JsonNode body) throws IOException {
        String path = pathPrefix + "dry_run=" + isDryRun + "&force=" + isForced
                + (expectedVersion == null ? "" : "&expected_version=" + expectedVersion);
        try {
            printReport(target.createClient().send(method, path, body, JsonNode.class));
        } catch (ApiException e) {
            if (e.getBody().hasNonNull("refusal")) {
                printReport(e.getBody());
            }
            throw e;
        }
    }

    private void printReport(JsonNode report) {
        PrintWriter output = spec.commandLine().getOut();
        if (isJson) {
            output.println(report);
            return;
        }
        boolean isPreview = report.path("dry_run").asBoolean();
        String outcome = isPreview
                ? (isDryRun ? "dry run against" : "refused at")
                : report.path("changes").isEmpty() ? "unchanged at" : "acknowledged at";
        output.println("AS" + report.path("asn") + ": " + outcome + " epoch " + report.path("epoch"));
        for (PolicyList list : PolicyList.values()) {
            output.println(formatList(report, list.getFieldName()));
        }
        if (isPreview) {
            printRoutes(report, output);
            printExposures(report, output);
        } else if (!isForced && report.path("changes").has("remove_providers")) {
            spec.commandLine()
                    .getErr()
                    .println(
                            "warning: the node sees no route from the removed providers, but cannot see what the routers"
                                    + " announce to them; other members reject this network's routes through them");
        }
        if (isDryRun && report.hasNonNull("refusal")) {
            output.println("the change needs --force: " + report.get("refusal").asText());
        }
    }

    private static String formatList(JsonNode report, String name) {
        String difference = joinValues(report.path("changes").path("add_" + name), " +")
                + joinValues(report.path("changes").path("remove_" + name), " -");
        return "  %-10s%s (%s in all)"
                .formatted(
                        name + ":",
                        difference.isEmpty() ? " unchanged" : difference,
                        report.path("counts").path(name));
    }

    private static void printRoutes(JsonNode report, PrintWriter output) {
        long changedCount = report.path("changed_route_count").asLong();
        output.println(changedCount + " of " + report.path("watched_route_count") + " watched routes would change");
        JsonNode routes = report.path("changed_routes");
        for (JsonNode route : routes) {
            output.println("  %s -> %s  %s %s"
                    .formatted(
                            formatOutcome(route, "before"),
                            formatOutcome(route, "after"),
                            route.path("prefix").asText("-"),
                            joinValues(route.path("as_path"), " ")));
        }
        if (changedCount > routes.size()) {
            output.println("  and " + (changedCount - routes.size()) + " more");
        }
    }

    /** {@code field} is {@code before} or {@code after}. */
    private static String formatOutcome(JsonNode route, String field) {
        String verdict = route.path(field).asText();
        return route.path("leak_" + field).asBoolean() && !verdict.equals("invalid") ? verdict + " (leak)" : verdict;
    }

    private static void printExposures(JsonNode report, PrintWriter output) {
        JsonNode groups = report.path("exposed_route_groups");
        output.println(
                groups.isEmpty()
                        ? "no route that this network announces would be seen as a leak"
                        : "other members would see these routes as leaks, while the omitted providers still carry them:");
        for (JsonNode group : groups) {
            String provider = "AS" + group.path("provider");
            String routes = switch (group.path("kind").asText()) {
                case "originated" ->
                    "all that this network originates, when " + provider + " passes them to a peer or provider";
                case "from_customer" ->
                    group.path("route_count") + " of the customer AS"
                            + group.path("as_path").path(2) + ", likewise";
                default ->
                    "up to " + group.path("route_count") + " that it passes from " + provider + " to its customers";
            };
            output.println(" " + joinValues(group.path("as_path"), " ") + ": " + routes);
        }
        long omittedCount = report.path("exposed_route_group_count").asLong() - groups.size();
        if (omittedCount > 0) {
            output.println("  and " + omittedCount + " more groups");
        }
    }

    private static String joinValues(JsonNode array, String valuePrefix) {
        return array.valueStream().map(value -> valuePrefix + value).collect(Collectors.joining());
    }
}
