package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.prover.budget.BudgetReport;
import org.hopproof.prover.budget.BudgetSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code budget} commands. Each prints the budget as it is afterwards. */
@Command(name = "budget", description = "Shows or changes a network's privacy budget.")
public final class BudgetCommand {
    @Spec
    private CommandSpec spec;

    static final class QuerierArgument {
        @Parameters(paramLabel = "QUERIER", description = "The ASN of the querier.")
        private String asn;

        Map<String, Long> createBody() {
            return Map.of("querier", Asn.toLong(Asn.parse(asn)));
        }
    }

    @Command(name = "show", description = "Prints the limits, what is spent and by whom.")
    void showBudget(@Mixin RequestOptions options, @Mixin OutdatedOption outdated) throws IOException {
        BudgetReport report = options.target.readResource(outdated.appendTo("budget"), BudgetReport.class);
        printReport(options, report);
        if (!options.isJson && !outdated.isAllowed() && !report.queriers().isEmpty()) {
            printAdvice(
                    report,
                    options.target.readResource("policy/suggestion", JsonNode.class),
                    spec.commandLine().getOut());
        }
    }

    @Command(name = "reset", description = "Refills the limits and forgets disclosures. Blocks and paid subjects stay.")
    void resetBudget(@Mixin RequestOptions options) throws IOException {
        sendRequest(options, HttpMethod.POST, "budget/reset", null);
    }

    @Command(name = "block", description = "Refuses every question of a querier, with or without a token.")
    void blockQuerier(@Mixin RequestOptions options, @Mixin QuerierArgument querier) throws IOException {
        sendRequest(options, HttpMethod.POST, "budget/block", querier.createBody());
    }

    @Command(name = "unblock", description = "Ends the block of a querier.")
    void unblockQuerier(@Mixin RequestOptions options, @Mixin QuerierArgument querier) throws IOException {
        sendRequest(options, HttpMethod.POST, "budget/unblock", querier.createBody());
    }

    @Command(
            name = "set",
            description = "Changes limits at once. They outlast restarts and override the configuration.")
    void setLimits(
            @Mixin RequestOptions options,
            @Mixin BudgetLimitOptions settings,
            @Mixin ForceOption force,
            @Option(names = "--from-config", description = "Returns to the settings of the node's configuration file.")
                    boolean isFromConfig)
            throws IOException {
        if (settings.hasLimit() == isFromConfig) {
            throw new BadInputException("give either --from-config or at least one limit, such as --guess-limit 0");
        }
        if (isFromConfig) {
            sendRequest(options, HttpMethod.DELETE, force.appendTo("budget/settings"), null);
            return;
        }
        if (settings.hasRemovedSetting()) {
            spec.commandLine().getErr().println("warning: " + BudgetSettings.REMOVED_SETTING_WARNING);
        }
        sendRequest(options, HttpMethod.PATCH, force.appendTo("budget/settings"), settings.createPatch());
    }

    private void sendRequest(RequestOptions options, HttpMethod method, String path, @Nullable Object body)
            throws IOException {
        printReport(options, options.target.createClient().send(method, path, body, BudgetReport.class));
    }

    /** Honest verifiers are charged for each neighbor that the policy lacks, so a charge alone is no reason for a block. */
    private static void printAdvice(BudgetReport report, JsonNode suggestion, PrintWriter output) {
        Set<Long> unlistedNeighbors = suggestion
                .path("neighbors")
                .valueStream()
                .filter(neighbor -> neighbor.path("relation").asText().equals("none"))
                .map(neighbor -> neighbor.path("asn").asLong())
                .collect(Collectors.toSet());
        List<Long> chargedNeighbors = report.queriers().stream()
                .flatMap(querier -> querier.subjects().stream())
                .filter(unlistedNeighbors::contains)
                .sorted()
                .toList();
        if (!chargedNeighbors.isEmpty()) {
            output.println(
                    formatAsns(chargedNeighbors) + " send routes to this network's routers, but the policy lacks"
                            + " them. Run 'hopproof policy suggest', or 'hopproof policy learn-peers' for a route server's clients; the queriers that asked about them did nothing wrong.");
        }
        output.println("A verifier asks about each ASN next to this network on a route without link tokens, also a"
                + " forged one. A block makes all of its routes through this network unknown.");
    }

    private void printReport(RequestOptions options, BudgetReport report) {
        PrintWriter output = spec.commandLine().getOut();
        if (options.isJson) {
            output.println(report.toJson());
            return;
        }
        BudgetSettings settings = report.settings();
        output.println("Privacy budget of AS" + report.asn() + ": " + describeStatus(report));
        output.printf(
                "  guesses spent      %d of %d (each charge counts 4; guess_limit %d, querier_guess_limit %d)%n",
                report.spentGuessCount(),
                report.effectiveGuessLimit(),
                settings.guessLimit(),
                settings.querierGuessLimit());
        output.println("  disclosure_limit   "
                + (settings.disclosureLimit() == null
                        ? "none"
                        : settings.disclosureLimit() + ", of which " + report.disclosedCount() + " spent"));
        output.println("  open_peerings      " + settings.openPeerings());
        output.println("  refused questions  " + report.refusedCount() + " since the node started");
        output.println("  blocked queriers   " + formatAsns(report.blockedQueriers()));
        output.println("  settings from      " + (report.hasSettingsOverride() ? "'budget set'" : "the configuration"));
        for (BudgetReport.Querier querier : report.queriers()) {
            output.println("  AS" + querier.asn() + " guessed " + formatAsns(querier.subjects())
                    + (querier.isExhausted() ? " (at its limit)" : ""));
        }
    }

    private static String describeStatus(BudgetReport report) {
        return switch (report.parseStatus()) {
            case OPEN -> "open";
            case NEAR_LIMIT -> "open, near a limit";
            case EXHAUSTED ->
                "exhausted; add the subjects below that are neighbors to the policy, then run 'hopproof budget reset'";
            case TOKENS_ONLY -> "only questions with a token are answered";
            case CHECKPOINT_OVERDUE -> "only questions with a token are answered until the log acknowledges a charge";
        };
    }

    private static String formatAsns(List<Long> asns) {
        return asns.isEmpty() ? "none" : asns.stream().map(asn -> "AS" + asn).collect(Collectors.joining(", "));
    }
}
