package org.hopproof.leaks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.VerdictRules;
import org.hopproof.formats.evidence.EvidenceAudit;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.formats.text.ResultText;
import org.hopproof.formats.text.UpdateJson;
import org.hopproof.net.DurableFiles;
import org.hopproof.node.Node;
import org.hopproof.verifier.Verifier;
import org.hopproof.verifier.VerifierSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves the proofs of each new incident's example, which no prover gives any more once the leaker's neighbors have committed
 * again. Each incident has a file of mode 0600 that {@code audit} reads. One thread fetches one route at a time. Thread-safe.
 */
final class EvidenceArchive implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(EvidenceArchive.class);
    private static final int MAX_WAITING_COUNT = 1000;
    private static final int MAX_ATTEMPT_COUNT = 15;
    private static final int RETRY_DELAY_MILLIS = 2000;

    /** Without it, the incidents of a full table took a tenth of a small node while its routes waited. */
    private static final int PAUSE_MILLIS = 10;

    private final Path directory;
    private final LeakTracker tracker;
    private final ScheduledExecutorService executor =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("evidence", true));
    private final Semaphore waitingPermits = new Semaphore(MAX_WAITING_COUNT);

    EvidenceArchive(Path dataDirectory, LeakTracker tracker) {
        directory = dataDirectory.resolve("evidence");
        this.tracker = tracker;
    }

    /** The ids start again with a new history, so the name also has the start. */
    Path getFile(long id, Instant start) {
        return directory.resolve("incident-" + id + "-" + start.toEpochMilli() + ".jsonl");
    }

    void saveEvidence(Node node, Incident incident) {
        if (waitingPermits.tryAcquire()) {
            incident.mayHaveEvidence = true;
            Supplier<IncidentStore.Entry> snapshot = incident.createSnapshot();
            executor.execute(() -> runAttempt(node, incident.id, snapshot, 1));
        }
    }

    private void runAttempt(Node node, long id, Supplier<IncidentStore.Entry> snapshot, int attemptNumber) {
        try {
            Thread.sleep(PAUSE_MILLIS);
            if (!trySave(node, snapshot.get().report()) && attemptNumber < MAX_ATTEMPT_COUNT) {
                executor.schedule(
                        () -> runAttempt(node, id, snapshot, attemptNumber + 1),
                        RETRY_DELAY_MILLIS,
                        TimeUnit.MILLISECONDS);
                return;
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } catch (IOException | ExecutionException | RuntimeException e) {
            if (!executor.isShutdown()) {
                LOG.warn("Cannot save the evidence of incident {}: {}", id, e.toString());
            }
        }
        waitingPermits.release();
    }

    /** Returns false if another attempt may get the answers that this one lacked. */
    private boolean trySave(Node node, IncidentReport incident)
            throws IOException, InterruptedException, ExecutionException {
        Update route = UpdateJson.parseLine(incident.example().route().toString()).update;
        // Without the listed route's tokens the questions could be charged.
        if (!tracker.isListed(node.getAsn(), route)) {
            return true;
        }
        Result result = fetchResult(
                        node.getVerifier(),
                        tracker.attachListedTokens(node, route).get())
                .get();
        boolean provesIncident = IntStream.of(VerdictRules.findLeakHops(result, route.role))
                .anyMatch(hop -> Asn.toLong(ResultText.findLeaker(result, hop)) == incident.leaker());
        if (provesIncident) {
            JsonNode evidence = JsonValues.buildObject(generator -> {
                ResultJson.writeFields(generator, result);
                ResultJson.writeExplanationFields(generator, result, route.role);
                EvidenceAudit.writeContextFields(generator, node.getAsn(), route);
            });
            Files.createDirectories(directory);
            DurableFiles.writeSecret(
                    getFile(incident.id(), Instant.parse(incident.start())), (evidence + "\n").getBytes(UTF_8));
        }
        return provesIncident;
    }

    private static CompletableFuture<Result> fetchResult(Verifier verifier, Update route) {
        CompletableFuture<Result> result = new CompletableFuture<>();
        verifier.getEventLoop().execute(() -> {
            VerifierSession session = verifier.openSession((requestId, verdict) -> result.complete(verdict.copy()));
            result.thenRunAsync(session::close, verifier.getEventLoop());
            session.verify(0, route, true);
        });
        return result;
    }

    byte @Nullable [] findEvidence(IncidentReport incident) throws IOException {
        try {
            return Files.readAllBytes(getFile(incident.id(), Instant.parse(incident.start())));
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    @Override
    public void close() {
        executor.shutdownNow();
        try {
            // A write that is in progress must not outlast the host's lock on its data directory.
            executor.awaitTermination(1, TimeUnit.MINUTES);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
