package org.hopproof.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.hopproof.net.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PrefixText;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.leaks.LeakSettings;
import org.hopproof.leaks.LeakTracker;
import org.hopproof.leaks.aspa.AspaStatus;
import org.hopproof.leaks.filter.FilterPublisher;
import org.hopproof.log.client.InMemoryLog;
import org.hopproof.net.Address;
import org.hopproof.net.Clock;
import org.hopproof.net.Environment;
import org.hopproof.net.Identity;
import org.hopproof.net.Json;
import org.hopproof.net.Transport;
import org.hopproof.net.WallClock;
import org.hopproof.node.Host;
import org.hopproof.node.HostSettings;
import org.hopproof.prover.HostFiles;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.Change;
import org.hopproof.prover.state.HostChanges;
import org.hopproof.prover.state.WriterKey;
import org.hopproof.prover.store.Provisioning;
import org.hopproof.prover.store.Provisioning.ProvisionedNetwork;
import org.hopproof.router.enforcement.Enforcement;
import org.hopproof.router.session.RouterStatus;
import org.hopproof.transport.RelaySettings;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;

/**
 * A real host with its HTTP server, on an in-memory log. AS64501 and AS64502 are peers. AS64500 is a customer of
 * AS64501, AS64510 of AS64502, and AS64505 of both. AS64999 is listed and runs no node.
 */
final class HttpFixture implements AutoCloseable {
    static final int VERIFIER = 64510;
    static final int LEAKER = 64505;
    static final String VALID_PATH = "64502,64501,64500";
    static final String LEAKED_PATH = "64502,64505,64501,64500";
    static final int TIMEOUT_SECONDS = 60;
    static final Address FREE_PORT = new Address("127.0.0.1", 0);

    /** Lets a path across the peering be decided without its link token. */
    private static final BudgetSettings OPEN_PEERINGS = new BudgetSettings(32, 16, null, true);

    private static final int[] NONE = {};
    private static final HttpClient CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    final InMemoryLog log = new InMemoryLog();
    final AtomicLong wallOffsetMillis = new AtomicLong();
    Host host;
    HttpServer server;
    private FilterPublisher filters;
    private LeakTracker leaks;
    Enforcement enforcement;

    /** What the tracker of leaks takes for the configured routers. */
    volatile List<RouterStatus> routers = List.of();

    private final Identity identity = Identity.generate();
    private final Path directory;
    private final List<ProvisionedNetwork> networks;

    HttpFixture(Path directory) throws Exception {
        this.directory = directory;
        networks = Provisioning.provisionHost(
                directory,
                List.of(
                        new Policy(64500, new int[] {64501}, NONE, NONE),
                        new Policy(64501, NONE, new int[] {64502}, new int[] {64500, LEAKER}),
                        new Policy(64502, NONE, new int[] {64501}, new int[] {LEAKER, VERIFIER}),
                        new Policy(LEAKER, new int[] {64501, 64502}, NONE, NONE),
                        new Policy(VERIFIER, new int[] {64502}, NONE, NONE)));
        log.listAsns(64500, 64501, 64502, LEAKER, VERIFIER, 64998, 64999);
        log.admit(networks.stream().map(ProvisionedNetwork::admission).toList());
        startHost();
        Change addition = HostChanges.setRecoveryKey(new WriterKey(Identity.generate()));
        networks.forEach(network -> submitChange(network.asn(), addition));
    }

    void startHost() throws Exception {
        launchHost();
        host.whenReady().get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }

    /** Returns without waiting for the log. */
    void launchHost() throws Exception {
        Clock clock = new WallClock(() -> System.currentTimeMillis() + wallOffsetMillis.get());
        host = Host.start(
                new HostSettings(HostFiles.of(directory), identity, RelaySettings.LOOPBACK, 1, OPEN_PEERINGS),
                log,
                new Environment(clock, Transport.Interceptor.NONE));
        enforcement = new Enforcement(asn -> host.findNode(asn).getProver().getView(), clock);
        leaks = LeakTracker.start(LeakSettings.DEFAULT, host, directory, () -> routers);
        filters = new FilterPublisher(host, leaks, enforcement, asn -> List.of());
        server = startServer(HttpSettings.of(FREE_PORT));
    }

    HttpServer startServer(HttpSettings settings) throws IOException {
        return HttpServer.start(settings, host, createServices());
    }

    NodeServices createServices() {
        return new NodeServices(leaks, () -> AspaStatus.OFF, List::of, enforcement, filters);
    }

    /** Opens a router's session with the node of {@code asn}, and returns what runs calls on it and waits for them. */
    Consumer<Consumer<VerifierSession>> openRouterSession(int asn) {
        Verifier verifier = host.findNode(asn).getVerifier();
        VerifierSession session = CompletableFuture.supplyAsync(
                        () -> verifier.openSession((requestId, result) -> {}), verifier.getEventLoop())
                .join();
        return calls -> CompletableFuture.runAsync(() -> calls.accept(session), verifier.getEventLoop())
                .join();
    }

    static Update createRoute(String prefix, Role role, String path) {
        Update route = Update.of(
                role, Arrays.stream(path.split(",")).mapToInt(Integer::parseInt).toArray());
        PrefixText.parse(prefix, route);
        return route;
    }

    ProvisionedNetwork getNetwork(int asn) {
        return networks.stream()
                .filter(network -> network.asn() == asn)
                .findFirst()
                .orElseThrow();
    }

    void submitChange(int asn, Change change) {
        host.findNode(asn).getProver().submitChange(change).join();
    }

    ApiClient createOperator(int asn) {
        return createClient(server, asn, getNetwork(asn).operatorCredential());
    }

    ApiClient createClient(HttpServer target, int asn, String credential) {
        Address address = new Address("127.0.0.1", target.getAddress().port());
        return new ApiClient(
                new ClientProfile(asn, address, address, host.getIdentity().getFingerprint(), credential));
    }

    /** Returns the first result for {@code path} at {@link #VERIFIER} that is not Unknown. */
    JsonNode awaitVerdict(String path) throws Exception {
        return waitUntil(
                () -> createOperator(VERIFIER).get("verify?path=" + path, JsonNode.class),
                result -> !result.path("verdict").asText().equals("unknown"));
    }

    LeakTracker getLeakTracker() {
        return leaks;
    }

    String getUrl() {
        return "http://" + server.getAddress();
    }

    /** Sends plain HTTP with the JDK's client. */
    HttpResponse<String> send(String method, String path, String credential, String body) throws Exception {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(getUrl() + path))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        if (credential != null) {
            request.header("Authorization", "Bearer " + credential);
        }
        return CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofString());
    }

    HttpResponse<String> sendAsOperator(String method, String networkPath, String body) throws Exception {
        return send(
                method,
                "/v1/networks/" + VERIFIER + "/" + networkPath,
                getNetwork(VERIFIER).operatorCredential(),
                body);
    }

    String getText(String path) throws Exception {
        return send("GET", path, getNetwork(VERIFIER).operatorCredential(), "").body();
    }

    JsonNode getJson(String path) throws Exception {
        return Json.MAPPER.readTree(getText(path));
    }

    Socket connect(HttpServer target) throws IOException {
        Socket socket =
                new Socket(InetAddress.getLoopbackAddress(), target.getAddress().port());
        socket.setSoTimeout(1000 * TIMEOUT_SECONDS);
        return socket;
    }

    /** Sends {@code request} as it is, and returns what the server sends until it closes the connection. */
    static String exchangeText(Socket socket, String request) throws IOException {
        try (socket) {
            socket.getOutputStream().write(request.getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    @Override
    public void close() throws IOException {
        server.close();
        filters.close();
        leaks.close();
        enforcement.close();
        host.close();
    }
}
