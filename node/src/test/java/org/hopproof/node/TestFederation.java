package org.hopproof.node;

import static org.hopproof.net.Polling.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.net.WallClock;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.ProverGroup;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.transport.HostTransport;
import org.hopproof.transport.QuestionHandler;
import org.hopproof.transport.RelaySettings;

/** Hosts in this process, with real sockets and stores, on a log without replication. */
final class TestFederation implements AutoCloseable {
    final InMemoryLog log = new InMemoryLog();
    final AtomicLong wallOffsetMillis = new AtomicLong();
    final List<Host> hosts = new ArrayList<>();
    private final List<HostSettings> settings = new ArrayList<>();
    private final List<AutoCloseable> replacementResources = new ArrayList<>();
    private final Environment environment = new Environment(
            new WallClock(() -> System.currentTimeMillis() + wallOffsetMillis.get()), Transport.Interceptor.NONE);

    /** Starts one host for each list of policies. A neighbor with no policy is listed and runs no node. */
    TestFederation(Path directory, List<List<Policy>> policiesByHost) throws Exception {
        policiesByHost.stream().flatMap(List::stream).forEach(policy -> {
            log.listAsns(policy.asn());
            log.listAsns(policy.getNeighbors());
        });
        for (List<Policy> policies : policiesByHost) {
            Path dataDirectory = directory.resolve("host-" + settings.size());
            log.admit(Provisioning.provisionHost(dataDirectory, policies).stream()
                    .map(Provisioning.ProvisionedNetwork::admission)
                    .toList());
            settings.add(new HostSettings(
                    HostFiles.of(dataDirectory),
                    Identity.generate(),
                    RelaySettings.LOOPBACK,
                    2,
                    BudgetSettings.DEFAULT));
        }
        for (HostSettings hostSettings : settings) {
            hosts.add(Host.start(hostSettings, log, environment));
        }
        for (Host host : hosts) {
            host.whenReady().get(60, TimeUnit.SECONDS);
        }
        syncHosts();
        waitUntil(() -> hosts.stream().allMatch(host -> host.getConnectedHostCount() == hosts.size()));
    }

    Node getNode(int asn) {
        return hosts.stream()
                .filter(host -> host != null && host.findNode(asn) != null)
                .findFirst()
                .orElseThrow()
                .findNode(asn);
    }

    /** Adds the link tokens that the routers of the running networks on the path would attach. */
    Update attachLinkTokens(Update update) {
        Update tagged = update.copy();
        for (int index = 1; index < update.pathLength; index++) {
            attachLinkToken(tagged, update.path[index], update.path[index - 1], LinkTokens.EXPORT_MARKER);
            attachLinkToken(tagged, update.path[index - 1], update.path[index], LinkTokens.IMPORT_MARKER);
        }
        return tagged;
    }

    private void attachLinkToken(Update update, int asn, int neighbor, int marker) {
        hosts.stream()
                .filter(host -> host != null && host.findNode(asn) != null)
                .findFirst()
                .ifPresent(host -> LinkTokens.attachToken(
                        update, asn, marker, host.findNode(asn).getBudget().findLinkToken(neighbor)));
    }

    int setPolicy(Policy policy) throws Exception {
        int epoch = getNode(policy.asn()).getProver().setPolicy(policy).get(60, TimeUnit.SECONDS);
        syncHosts();
        return epoch;
    }

    void syncHosts() {
        hosts.stream()
                .filter(host -> host != null)
                .forEach(host -> host.getMirror().syncNow().join());
    }

    HostSettings getSettings(int index) {
        return settings.get(index);
    }

    void stopHost(int index) throws IOException {
        hosts.set(index, null).close();
    }

    void restartHost(int index) throws Exception {
        hosts.set(index, Host.start(settings.get(index), log, environment));
        hosts.get(index).whenReady().get(60, TimeUnit.SECONDS);
    }

    /** Replaces a host by one with the same keys whose answers pass through {@code wrapper}. */
    void replaceProvers(int index, UnaryOperator<QuestionHandler> wrapper) throws Exception {
        stopHost(index);
        HostSettings host = settings.get(index);
        Transport transport = new Transport("replacement", 1, Transport.Interceptor.NONE);
        ProverGroup provers = ProverGroup.start(host.files(), host.identity(), host.budget(), log, Clock.SYSTEM);
        HostTransport server =
                new HostTransport(transport, host.identity(), provers.getMirror(), host.relays(), provers::findSigner);
        server.getEndpoint().setHandler(wrapper.apply(provers));
        replacementResources.addAll(Arrays.asList(server, transport, provers));
        provers.whenReady().get(60, TimeUnit.SECONDS);
        server.whenSettled().get(60, TimeUnit.SECONDS);
        syncHosts();
    }

    @Override
    public void close() throws Exception {
        for (AutoCloseable resource : replacementResources) {
            resource.close();
        }
        for (Host host : hosts) {
            if (host != null) {
                host.close();
            }
        }
    }
}
