package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code routes} command. */
@Command(name = "routes", description = "Lists the routes of this network's routers that leak or are undecided.")
public final class RoutesCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private LeakFilterOptions filter;

    @ArgGroup(multiplicity = "1")
    private Selection selection;

    static final class Selection {
        @Option(names = "--leaks", description = "Lists the routes that have a proven or held leak.")
        @SuppressWarnings("UnusedVariable")
        private boolean isLeaks;

        @Option(
                names = "--undecided",
                description = "Counts the routes that are neither valid nor invalid by reason, with up to --limit paths"
                        + " of each (default: 10), and names the networks whose joining would decide the most.")
        private boolean isUndecided;
    }

    @Override
    public Integer call() throws IOException {
        if (selection.isUndecided) {
            filter.printReport("undecided", UndecidedText::printReport);
            return ExitCode.OK;
        }
        filter.printEntries(
                "leaks?limit=5000",
                "routes",
                route -> "incident " + route.path("incident") + "  " + formatRoute(route));
        long unindexedCount = filter.createClient().getNetworkStatus().unindexedLeakCount();
        if (unindexedCount > 0) {
            spec.commandLine()
                    .getErr()
                    .println("error: " + unindexedCount + " further leaking routes are not listed, because the"
                            + " node's index of leaks reached its memory limit; give the node a larger heap");
        }
        return unindexedCount > 0 ? ExitCode.SOFTWARE : ExitCode.OK;
    }

    static String formatRoute(JsonNode route) {
        return route.path("prefix").asText("-") + "  " + joinAsns(route.path("as_path"), "") + "  "
                + route.path("explanation").asText()
                + (route.path("leak_held").asBoolean() ? " (leak_held)" : "")
                + (route.has("action") ? "  [" + route.path("action").asText().replace('_', '-') + "]" : "");
    }

    /** Returns the numbers of {@code array}, each after {@code prefix}, separated by spaces. */
    static String joinAsns(JsonNode array, String prefix) {
        return array.valueStream().map(asn -> prefix + asn).collect(Collectors.joining(" "));
    }
}
