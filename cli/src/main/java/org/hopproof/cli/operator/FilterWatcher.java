package org.hopproof.cli.operator;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.hopproof.http.api.FilterEndpoint.Report;
import org.hopproof.net.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router's filter equal to that of the first host with a fresh log, or else of the first that responds. A filter
 * never expires by itself, so it is emptied once no host has responded for the hold time, and when the watcher stops.
 * One thread calls {@link #runStep}, and any thread {@link #stop}.
 */
final class FilterWatcher {
    @FunctionalInterface
    interface Host {
        /** May wait for a change while the filter has {@code knownVersion}. */
        Report readFilter(@Nullable String knownVersion) throws IOException;
    }

    @FunctionalInterface
    interface Loader {
        /** {@code loaded} is the router's present filter, or null if that is unknown. */
        void loadFilter(@Nullable String loaded, String configuration) throws IOException;
    }

    private final List<Host> hosts;
    private final Loader loader;
    private final String emptyConfiguration;
    private final Duration holdTime;
    private final Clock clock;
    private final Consumer<String> warnings;
    private long responseNanos;
    private @Nullable Report lastReport;
    private int lastHostIndex;
    private @Nullable String connectedSince;
    private String lastWarning = "";
    private boolean isStopped;

    /** Null if the router's state is unknown. */
    private @Nullable String loadedConfiguration;

    FilterWatcher(
            List<Host> hosts,
            Loader loader,
            String emptyConfiguration,
            Duration holdTime,
            Clock clock,
            Consumer<String> warnings) {
        this.hosts = hosts;
        this.loader = loader;
        this.emptyConfiguration = emptyConfiguration;
        this.holdTime = holdTime;
        this.clock = clock;
        this.warnings = warnings;
        responseNanos = clock.getMonotonicNanos();
    }

    /** Asks the hosts once, and loads a change. Returns false after a failure, when the caller should pause. */
    boolean runStep() {
        try {
            Report report = readReport();
            if (report == null && clock.getMonotonicNanos() - responseNanos >= holdTime.toNanos()) {
                loadConfiguration(emptyConfiguration);
            } else if (report != null) {
                detectReconnection(report);
                loadConfiguration(report.configuration());
                lastWarning = "";
            }
            return report != null;
        } catch (IOException e) {
            logWarning("the filter is not loaded, and will be tried again: " + e.getMessage());
            return false;
        }
    }

    private @Nullable Report readReport() {
        Report selected = null;
        int selectedIndex = 0;
        String failure = "";
        for (int index = 0; index < hosts.size() && (selected == null || !selected.isFresh()); index++) {
            try {
                Report report = hosts.get(index)
                        .readFilter(lastReport != null && index == lastHostIndex ? lastReport.version() : null);
                responseNanos = clock.getMonotonicNanos();
                if (selected == null || report.isFresh()) {
                    selected = report;
                    selectedIndex = index;
                }
            } catch (IOException e) {
                failure = String.valueOf(e.getMessage());
            }
        }
        if (selected == null) {
            logWarning("no host responds, so the filter is emptied after " + holdTime.toSeconds() + " s: " + failure);
        }
        lastReport = selected;
        lastHostIndex = selectedIndex;
        return selected;
    }

    /** A router that has restarted has no filter, or one that it saved long ago. */
    private synchronized void detectReconnection(Report report) {
        if (report.connectedSince() != null && !report.connectedSince().equals(connectedSince)) {
            connectedSince = report.connectedSince();
            loadedConfiguration = null;
        }
    }

    private synchronized void loadConfiguration(String configuration) throws IOException {
        if (!isStopped && !configuration.equals(loadedConfiguration)) {
            String loaded = loadedConfiguration;
            loadedConfiguration = null;
            loader.loadFilter(loaded, configuration);
            loadedConfiguration = configuration;
        }
    }

    private void logWarning(String warning) {
        if (!warning.equals(lastWarning)) {
            lastWarning = warning;
            warnings.accept(warning);
        }
    }

    /** Empties the filter after any load in progress, and loads nothing further. */
    synchronized void stop() {
        try {
            loadConfiguration(emptyConfiguration);
        } catch (IOException e) {
            warnings.accept("the router keeps its filter, which must be emptied by hand: " + e.getMessage());
        }
        isStopped = true;
    }
}
