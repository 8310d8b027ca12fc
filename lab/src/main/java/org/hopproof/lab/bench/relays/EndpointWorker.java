package org.hopproof.lab.bench.relays;

import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hopproof.lab.bench.WorkerProcesses;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Environment;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.QueueBudget;

/**
 * The main class of a process with many {@link SimulatedHost}s. Its argument is an {@link Assignment}. It reads a {@link
 * Request} from each line of standard input, prints a {@link StepResult} for it, and exits when that input ends.
 */
public final class EndpointWorker {
    static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);
    private static final int THREAD_COUNT = 2;

    /** Keeps a relay's handshakes below the number at which it closes the oldest. */
    private static final int MAX_CONNECTING_COUNT = 512;

    /** The worker runs the ASNs from {@code firstAsn} to before {@code endAsn}, of {@code hostCount} in all workers. */
    record Assignment(
            String federationFile, String federationKeyFile, int firstAsn, int endAsn, int hostCount, long seed) {}

    enum Step {
        ENROLL,
        CONNECT,
        COUNT_CONNECTED,
        COUNT_ASKED,
        CONTACT,
        OFFER
    }

    /** {@code rate}, in questions per second of all workers, and {@code seconds} apply to {@link Step#OFFER}. */
    record Request(Step step, int rate, int seconds) {}

    private final Assignment assignment;
    private final SigningKey federationKey;
    private final LogMirror mirror;
    private final List<SimulatedHost> hosts;
    private final List<QuestionDriver> drivers = new ArrayList<>();

    private EndpointWorker(Assignment assignment) throws IOException {
        this.assignment = assignment;
        federationKey = SigningKey.load(Path.of(assignment.federationKeyFile));
        Federation federation = Federation.load(Path.of(assignment.federationFile));
        mirror = LogMirror.start(
                RemoteLogClient.createForOperator(federation, federationKey, Environment.SYSTEM),
                Environment.SYSTEM.clock());
        Directory listing = syncDirectory();
        Transport transport = Transport.createPaced("simulated-host", THREAD_COUNT, Transport.Interceptor.NONE);
        List<EventLoop> loops = transport.getEventLoops();
        QueueBudget budget = QueueBudget.createDefault();
        hosts = IntStream.range(assignment.firstAsn, assignment.endAsn)
                .parallel()
                .mapToObj(asn -> new SimulatedHost(asn, listing, transport, loops.get(asn % THREAD_COUNT), budget))
                .toList();
        for (EventLoop loop : loops) {
            List<SimulatedHost> own =
                    hosts.stream().filter(host -> host.eventLoop.equals(loop)).toList();
            drivers.add(new QuestionDriver(loop, own, assignment.hostCount, mirror, assignment.seed + own.get(0).asn));
        }
    }

    public static void main(String[] arguments) {
        WorkerProcesses.serveRequests(
                arguments[0], Assignment.class, Request.class, assignment -> new EndpointWorker(assignment)::runStep);
    }

    private StepResult runStep(Request request) throws IOException {
        return switch (request.step) {
            case ENROLL -> enrollHosts();
            case CONNECT -> connectHosts();
            case COUNT_CONNECTED ->
                StepResult.ofCount(
                        hosts.stream().filter(SimulatedHost::hasBothLinks).count());
            case COUNT_ASKED ->
                StepResult.ofCount(
                        hosts.stream().filter(SimulatedHost::isAskedByVerifier).count());
            case CONTACT -> runDrivers(QuestionDriver::contactProvers);
            case OFFER ->
                runDrivers(driver -> driver.offerQuestions(
                        (double) request.rate * hosts.size() / assignment.hostCount / THREAD_COUNT, request.seconds));
        };
    }

    private Directory syncDirectory() {
        return mirror.syncNow().join().directory();
    }

    private StepResult enrollHosts() {
        mirror.getClient()
                .appendAll(Commands.admit(
                        syncDirectory(),
                        federationKey,
                        hosts.parallelStream()
                                .map(host -> host.keys.createAdmission(host.asn))
                                .toList()))
                .join();
        appendForEachHost(SimulatedHost::createBinding);
        appendForEachHost(SimulatedHost::createRoute);
        appendForEachHost(SimulatedHost::createCommit);
        return StepResult.ofCount(hosts.size());
    }

    private void appendForEachHost(BiFunction<SimulatedHost, Directory, Command> createCommand) {
        Directory directory = syncDirectory();
        mirror.getClient()
                .appendAll(hosts.parallelStream()
                        .map(host -> createCommand.apply(host, directory))
                        .toList())
                .join();
    }

    private StepResult connectHosts() throws IOException {
        syncDirectory();
        for (int start = 0; start < hosts.size(); start += MAX_CONNECTING_COUNT) {
            List<SimulatedHost> batch = hosts.subList(start, Math.min(hosts.size(), start + MAX_CONNECTING_COUNT));
            batch.forEach(host -> host.startConnecting(mirror));
            Polling.waitUntil(
                    "the simulated hosts to connect to their relays",
                    STEP_TIMEOUT,
                    () -> batch.stream().allMatch(SimulatedHost::hasBothLinks));
        }
        return StepResult.ofCount(hosts.size());
    }

    private StepResult runDrivers(Function<QuestionDriver, CompletableFuture<StepResult>> startPhase) {
        List<CompletableFuture<StepResult>> phases =
                drivers.stream().map(startPhase).toList();
        return StepResult.merge(phases.stream()
                .map(phase -> phase.orTimeout(STEP_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join())
                .toList());
    }
}
