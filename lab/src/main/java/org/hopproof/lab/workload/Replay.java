package org.hopproof.lab.workload;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.gateway.client.ClientProfile;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends a file of updates on its own schedule, applies a file of events beside it, and records what came back. */
public final class Replay {
    private static final Logger LOG = LoggerFactory.getLogger(Replay.class);
    private static final int MIN_WARM_UP_SIZE = 20_000;

    private static final long MIN_RATE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
    private static final int MAX_THREAD_COUNT = 8;

    /**
     * @param defaultVerifier the verifier of updates that name none, or 0
     * @param speed the divisor of every time and duration in the two files
     */
    public record Options(
            Path updatesFile,
            @Nullable Path eventsFile,
            Path outputFile,
            int defaultVerifier,
            double speed,
            boolean withLinkTokens) {}

    /** @param unreadableCount the bad records of the updates file, which were not sent and are not in the report */
    public record Summary(LoadReport report, int unreadableCount, int changeCount, List<String> eventFailures) {}

    private Replay() {}

    /** Returns when every update has its result, every change is acknowledged and every fault is undone. */
    public static Summary runReplay(ReplayTarget target, Options options) throws IOException, InterruptedException {
        checkOptions(options);
        Path eventsFile = options.eventsFile();
        List<ReplayEvent> events = eventsFile == null ? List.of() : ReplayEvent.readFile(eventsFile, options.speed());
        try (EventPlayer player = new EventPlayer(target, events)) {
            LOG.info("reading {}", options.updatesFile());
            RecordedWorkload recorded =
                    new RecordedWorkload(options.updatesFile(), options.defaultVerifier(), options.speed());
            LinkTokenSource linkTokens = options.withLinkTokens()
                    ? new StoredLinkTokens(target.requireLab("--link-tokens"), collectAddedNeighbors(events))
                    : LinkTokenSource.NONE;
            List<ClientProfile> profiles = IntStream.of(recorded.getDistinctVerifiers())
                    .mapToObj(target::findProfiles)
                    .flatMap(List::stream)
                    .toList();
            ReplayOutput output = new ReplayOutput(recorded);
            output.reserveMemory();
            try (OutputStream file = Files.newOutputStream(options.outputFile())) {
                if (recorded.getSize() >= MIN_WARM_UP_SIZE) {
                    ResultInspector discarded = new ReplayOutput(recorded).createInspector();
                    DriverWarmUp.runWorkload(recorded, linkTokens, () -> discarded, () -> ChangeInspector.NONE);
                }
                LoadReport report = sendWorkload(profiles, recorded, linkTokens, output, player);
                LOG.info("writing {}", options.outputFile());
                output.writeLines(file, player.getAcknowledgements());
                return new Summary(
                        report,
                        recorded.getEntryCount() - recorded.getSize(),
                        player.getAcknowledgements().size(),
                        player.getFailures());
            }
        }
    }

    /** The routers at both ends of a link that an event adds get its tokens. */
    private static Map<Integer, Set<Integer>> collectAddedNeighbors(List<ReplayEvent> events) {
        Map<Integer, Set<Integer>> neighbors = new HashMap<>();
        for (ReplayEvent event : events) {
            if (event instanceof ReplayEvent.Change change) {
                for (PolicyList list : PolicyList.values()) {
                    for (int neighbor : change.change().getAdded(list)) {
                        neighbors
                                .computeIfAbsent(change.asn(), asn -> new HashSet<>())
                                .add(neighbor);
                        neighbors
                                .computeIfAbsent(neighbor, asn -> new HashSet<>())
                                .add(change.asn());
                    }
                }
            }
        }
        return neighbors;
    }

    private static void checkOptions(Options options) throws IOException {
        if (!(options.speed() > 0) || Double.isInfinite(options.speed())) {
            throw new BadInputException("--speed " + options.speed() + " is not a positive number");
        }
        for (Path input : new Path[] {options.updatesFile(), options.eventsFile()}) {
            if (input != null
                    && Files.isRegularFile(input)
                    && Files.isRegularFile(options.outputFile())
                    && Files.isSameFile(input, options.outputFile())) {
                throw new BadInputException("--output " + options.outputFile() + " would overwrite an input file");
            }
        }
    }

    private static LoadReport sendWorkload(
            List<ClientProfile> profiles,
            Workload workload,
            LinkTokenSource linkTokens,
            ReplayOutput output,
            EventPlayer player)
            throws InterruptedException {
        long durationNanos = workload.getSize() == 0 ? 0 : workload.getTimeNanos(workload.getSize() - 1);
        long routerCount = Math.max(
                1, profiles.stream().mapToInt(ClientProfile::asn).distinct().count());
        // A file without times has no rate, and keeps the order of each verifier's updates.
        double routerRate =
                durationNanos < MIN_RATE_INTERVAL_NANOS ? 0 : 1e9 * workload.getSize() / durationNanos / routerCount;
        int threadCount = Math.min(
                MAX_THREAD_COUNT, LoadDriver.countThreads(1e9 * workload.getSize() / Math.max(1, durationNanos)));
        try (LoadDriver driver = LoadDriver.connect(
                profiles, threadCount, routerRate, LoadDriver.DEFAULT_TIMEOUT, LoadDriver.DEFAULT_SEND_INTERVAL)) {
            LOG.info(
                    "sending {} updates in {} sessions over {} ms",
                    workload.getSize(),
                    profiles.size() * driver.getSessionsPerRouter(),
                    durationNanos / 1_000_000);
            LoadRun run = driver.prepareRun(workload, linkTokens, output::createInspector);
            // The garbage from reading the file would otherwise be collected during the run.
            System.gc();
            run.start(System.nanoTime() + LoadDriver.START_DELAY_NANOS);
            player.playEvents(run.getStartNanos());
            return run.awaitReport();
        }
    }
}
