package org.hopproof.lab.history.run;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.hopproof.core.path.Asn;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.history.Event;
import org.hopproof.lab.history.HistoryWriter;
import org.hopproof.lab.history.Promise;
import org.hopproof.log.client.ForkException;
import org.hopproof.log.client.LogClient;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.Federation;
import org.hopproof.log.directory.SigningKey;
import org.hopproof.net.Environment;

/**
 * One reader for each log replica, which reads through that replica only and records what it sees. No partition
 * applies to a reader, so it also reaches a deposed leader. Thread-safe.
 */
final class LogReaders implements AutoCloseable {
    private static final int READ_INTERVAL_MILLIS = 100;
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(90);

    private final HistoryWriter history;
    private final Tasks tasks = new Tasks("log-reader");
    private final List<LogClient> clients = new ArrayList<>();
    private final Map<String, Integer> lastSentMillis = new ConcurrentHashMap<>();
    private volatile Directory newestDirectory;

    LogReaders(Lab lab, HistoryWriter history) throws IOException {
        this.history = history;
        Federation federation = Federation.load(lab.getFederationFile());
        SigningKey key = SigningKey.load(lab.getFederationKeyFile());
        newestDirectory = Directory.createEmpty(federation);
        for (int index = 0; index < federation.replicas().size(); index++) {
            LogClient client = RemoteLogClient.createForOperator(
                    Federation.of(
                            federation.publicKey(),
                            List.of(federation.replicas().get(index))),
                    key,
                    Environment.SYSTEM);
            clients.add(client);
            String replica = ProcessKind.LOG.formatName(index);
            tasks.startTask(() -> readRepeatedly(replica, client));
        }
    }

    Directory getDirectory() {
        return newestDirectory;
    }

    private void readRepeatedly(String replica, LogClient client) throws InterruptedException {
        Directory empty = Directory.createEmpty(client.getFederation());
        Directory shown = empty;
        boolean hasForked = false;
        do {
            int sentMillis = history.getNowMillis();
            try {
                Directory directory = client.sync(hasForked ? empty : shown).get();
                history.writeEvent(
                        new Event.LogRead(replica, sentMillis, history.getNowMillis(), findChanges(shown, directory)));
                shown = directory;
                hasForked = false;
                publishDirectory(directory);
                lastSentMillis.put(replica, sentMillis);
            } catch (ExecutionException e) {
                // A read that fails otherwise shows nothing, and is expected while its replica is down.
                if (e.getCause() instanceof ForkException fork) {
                    history.writeEvent(new Event.Failure(Promise.P3, sentMillis, replica + ": " + fork.getMessage()));
                    hasForked = true;
                }
            }
        } while (tasks.sleepUnlessStopped(READ_INTERVAL_MILLIS));
    }

    private synchronized void publishDirectory(Directory directory) {
        if (directory.getHeight() > newestDirectory.getHeight()) {
            newestDirectory = directory;
        }
    }

    private static List<Event.Root> findChanges(Directory before, Directory after) {
        List<Event.Root> changes = new ArrayList<>();
        for (int index = 0; index < after.getSize(); index++) {
            boolean isChanged = index < before.getSize()
                    ? before.getEpoch(index) != after.getEpoch(index)
                            || !Arrays.equals(before.getRoot(index), after.getRoot(index))
                    : after.getEpoch(index) > 0;
            if (isChanged) {
                changes.add(new Event.Root(
                        Asn.toLong(after.getAsn(index)),
                        after.getEpoch(index),
                        HexFormat.of().formatHex(after.getRoot(index))));
            }
        }
        return changes;
    }

    /** Waits until every replica has served a read that was sent after this call. */
    void waitForReads() throws IOException {
        int nowMillis = history.getNowMillis();
        Polling.waitUntil(
                "a read from every log replica",
                READ_TIMEOUT,
                () -> lastSentMillis.values().stream()
                                .filter(sentMillis -> sentMillis > nowMillis)
                                .count()
                        == clients.size());
    }

    @Override
    public void close() {
        tasks.close();
        clients.forEach(LogClient::close);
    }
}
