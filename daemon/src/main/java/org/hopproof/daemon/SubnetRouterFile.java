package org.hopproof.daemon;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.hopproof.net.DurableFiles;
import org.hopproof.net.TaskGuard;
import org.hopproof.router.session.RouterListener;
import org.slf4j.Logger;

/**
 * Keeps the known routers of subnets across a restart, so that one without a session still raises its alert and blocks the
 * removal of a provider. A line has the protocol, the network's ASN and the router's address. Thread-safe.
 */
final class SubnetRouterFile implements AutoCloseable {
    static final String FILE_NAME = "routers.txt";
    private static final long SAVE_INTERVAL_MILLIS = 1_000;
    private static final long CLOSE_TIMEOUT_SECONDS = 2;

    private final ScheduledExecutorService writer =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("router-file", true));
    private final Path file;
    private final Supplier<List<RouterListener>> listeners;
    private final Logger log;

    /** Both are confined to {@link #writer} once it has a task. */
    private List<String> savedLines = List.of();

    private boolean hasFailed;

    private SubnetRouterFile(Path file, Supplier<List<RouterListener>> listeners, Logger log) {
        this.file = file;
        this.listeners = listeners;
        this.log = log;
    }

    /** Adds the saved routers to the current {@code listeners}, and from then on saves each change. */
    static SubnetRouterFile open(Path dataDirectory, Supplier<List<RouterListener>> listeners, Logger log) {
        SubnetRouterFile routerFile = new SubnetRouterFile(dataDirectory.resolve(FILE_NAME), listeners, log);
        routerFile.restoreRouters();
        var unused = routerFile.writer.scheduleWithFixedDelay(
                TaskGuard.guardTask(routerFile::saveRouters),
                SAVE_INTERVAL_MILLIS,
                SAVE_INTERVAL_MILLIS,
                TimeUnit.MILLISECONDS);
        return routerFile;
    }

    private static String formatLinePrefix(RouterListener listener) {
        return listener.getProtocolName() + " " + listener.getSettings().asn() + " ";
    }

    private void restoreRouters() {
        try {
            savedLines = Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
        } catch (IOException e) {
            log.warn("cannot read {}, so a subnet's routers are unknown until they connect: {}", file, e.toString());
        }
        for (RouterListener listener : listeners.get()) {
            String prefix = formatLinePrefix(listener);
            listener.addKnownRouters(savedLines.stream()
                    .filter(line -> line.startsWith(prefix))
                    .map(line -> NetUtil.createInetAddressFromIpAddressString(line.substring(prefix.length())))
                    .filter(Objects::nonNull)
                    .toList());
        }
    }

    private void saveRouters() {
        List<String> lines = listeners.get().stream()
                .flatMap(listener -> listener.listSubnetRouters().stream()
                        .map(address -> formatLinePrefix(listener) + NetUtil.toAddressString(address)))
                .toList();
        if (lines.equals(savedLines)) {
            return;
        }
        try {
            DurableFiles.writeSecret(file, (String.join("\n", lines) + "\n").getBytes(StandardCharsets.ISO_8859_1));
            savedLines = lines;
            hasFailed = false;
        } catch (IOException e) {
            if (!hasFailed) {
                log.warn("cannot write {}, so a restart may forget a subnet's routers: {}", file, e.toString());
            }
            hasFailed = true;
        }
    }

    /** Saves the routers once more. The listeners must still be open. A hung disk delays this only by a timeout. */
    @Override
    public void close() {
        writer.execute(this::saveRouters);
        writer.shutdown();
        try {
            if (!writer.awaitTermination(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
                // A save after the listeners have closed would empty the file.
                writer.shutdownNow();
            }
        } catch (InterruptedException e) {
            writer.shutdownNow();
            Thread.currentThread().interrupt();
        }
    }
}
