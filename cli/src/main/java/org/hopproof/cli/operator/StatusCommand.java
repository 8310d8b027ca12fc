package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.hopproof.cli.SecretOutput;
import org.hopproof.cli.TargetOptions;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.HostStatus;
import org.hopproof.http.api.NetworkStatus;
import org.hopproof.net.Json;
import org.hopproof.prover.SealingStatus;
import org.hopproof.transport.TransportStatus;
import org.hopproof.verifier.VerifierStatistics;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code status} command. */
@Command(name = "status", description = "Shows a node's state, counters and web page. Exits with 1 unless it is ready.")
public final class StatusCommand implements Callable<Integer> {
    private static final long POLL_MILLIS = 200;

    @Spec
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Option(names = "--wait", paramLabel = "SECONDS", description = "Waits up to this long for the node to be ready.")
    private int waitSeconds;

    @Option(names = "--show-credential", description = "Also prints the credential, for the web page or curl.")
    private boolean isCredentialShown;

    @Option(names = "--metrics-credential", description = "Prints only the read-only credential for Prometheus.")
    private boolean printsMetricsCredential;

    @Option(names = "--json", description = "Prints JSON.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ApiClient client = waitSeconds > 0 ? target.createClient() : target.createStatusClient();
        HostStatus host = waitUntilReady(client);
        if (printsMetricsCredential) {
            spec.commandLine()
                    .getOut()
                    .println(client.get("metrics-credential", JsonNode.class)
                            .path("credential")
                            .asText());
            return ExitCode.OK;
        }
        NetworkStatus network = client.getNetworkStatus();
        ClientProfile profile = client.getProfile();
        String url = (host.tlsOnly() ? "https://" : "http://") + profile.httpAddress();
        PrintWriter output = spec.commandLine().getOut();
        if (isCredentialShown) {
            SecretOutput.restrictFile(spec.commandLine());
        }
        if (isJson) {
            ObjectNode object = Json.MAPPER.valueToTree(network);
            object.put("url", url).set("host", Json.MAPPER.valueToTree(host));
            output.println(isCredentialShown ? object.put("credential", profile.credential()) : object);
        } else {
            printStatus(host, network, output);
            output.println("web page:   " + url + "/#as=" + network.asn());
            if (isCredentialShown) {
                output.println("credential: " + profile.credential());
            }
        }
        boolean isFirstHost = profile.equals(target.loadProfile());
        return isFirstHost && host.ready() ? ExitCode.OK : ExitCode.SOFTWARE;
    }

    private HostStatus waitUntilReady(ApiClient client) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + waitSeconds * 1_000_000_000L;
        while (true) {
            boolean isLastAttempt = System.nanoTime() - deadlineNanos >= 0;
            try {
                HostStatus status = client.getHostStatus();
                if (status.ready() || isLastAttempt) {
                    return status;
                }
            } catch (IOException e) {
                if (isLastAttempt) {
                    throw e;
                }
            }
            Thread.sleep(POLL_MILLIS);
        }
    }

    private static void printStatus(HostStatus host, NetworkStatus network, PrintWriter output) {
        HostStatus.Log log = host.log();
        VerifierStatistics verifier = host.statistics().verifier();
        output.println(
                "AS" + network.asn() + ": " + (host.ready() ? "ready" : "not ready") + ", epoch " + network.epoch());
        host.problems().forEach(problem -> output.println("problem:    " + problem));
        host.warnings().forEach(warning -> output.println("warning:    " + warning));
        network.warnings().forEach(warning -> output.println("warning:    " + warning));
        output.println("log:        height %d, %d members, %d listed ASNs, %s"
                .formatted(
                        log.height(),
                        log.memberCount(),
                        log.listedAsnCount(),
                        log.syncAgeMs() == null ? "never synced" : "synced " + log.syncAgeMs() + " ms ago"));
        output.println("network:    " + network.receivedQuestions() + " questions received");
        output.println("sealing:    "
                + (network.epoch() == 0 ? "no commitment is served" : describeSealing(network.sealing())));
        output.println("leaks:      " + network.leakCount() + " routes in " + network.openIncidentCount() + " incidents"
                + (network.heldLeakCount() > 0 ? "; " + network.heldLeakCount() + " routes are only held" : "")
                + (network.unknownIncidentCount() > 0
                        ? "; routers may still use the routes of " + network.unknownIncidentCount()
                                + " unknown incidents"
                        : ""));
        output.println("ASPA:       " + host.aspa().state().getLabel() + ", "
                + host.aspa().recordCount() + " records in use");
        output.println("host:       %d networks, %d of %d hosts connected, %d watched routes"
                .formatted(host.networkCount(), verifier.connectedHosts(), log.hostCount(), verifier.watchedRoutes()));
        for (NetworkStatus.Host listed : network.hosts()) {
            output.println("runs on:    " + listed.fingerprint()
                    + (listed.address() == null ? "" : " at " + listed.address())
                    + (listed.isLocal() ? " (this host)" : listed.isBound() ? "" : " (not started yet)"));
        }
        for (TransportStatus.RelayStatus relay : host.transport().relays()) {
            output.println("relay:      " + relay.address() + ", "
                    + (relay.isConnected() ? relay.roundTripMillis() + " ms" : "down"));
        }
        for (NetworkStatus.Router router : network.routers()) {
            output.println("router:     %s %s, %s since %s, %d routes"
                    .formatted(
                            router.protocol(),
                            router.address(),
                            router.isEstablished() ? "up" : "down",
                            router.since(),
                            router.routeCount()));
        }
        output.println("verdicts:   " + formatCounts(verifier.verdicts()));
        output.println("lookups:    " + formatCounts(verifier.lookups()));
        output.println("reasons:    " + formatCounts(verifier.reasons()));
        output.println("budgets:    " + formatCounts(host.budgetStates()));
    }

    private static String describeSealing(@Nullable SealingStatus sealing) {
        if (sealing == null || !sealing.enabled()) {
            return "disabled";
        }
        return sealing.sealed()
                ? "bundle on " + sealing.storedRelayCount() + " of " + sealing.relayCount() + " relays"
                : "suspended by " + sealing.suspendedBy();
    }

    private static String formatCounts(Map<String, ? extends Number> counts) {
        String text = counts.entrySet().stream()
                .filter(entry -> entry.getValue().longValue() > 0)
                .map(entry -> entry.getValue() + " " + entry.getKey())
                .collect(Collectors.joining(", "));
        return text.isEmpty() ? "none" : text;
    }
}
