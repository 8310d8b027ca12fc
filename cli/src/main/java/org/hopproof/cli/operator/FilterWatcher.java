package org.hopproof.cli.operator;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.hopproof.http.api.ApiException;
import org.hopproof.http.api.FilterEndpoint.Report;
import org.hopproof.net.Clock;
import org.hopproof.router.facts.ReloadSchedule;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router's filter equal to that of the host that knows most. A loader's success proves nothing, and a router can
 * lose its filter, so the filter is loaded again while the host sees routes that differ from it.
 *
 * <p>A filter never expires by itself, so it is emptied once
 * no host has responded for the hold time, and when the watcher stops. Each host has a thread that calls {@link #runStep}, so
 * that an unreachable one delays no other. Thread-safe.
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

    /** What a host last reported. */
    private static final class HostState {
        boolean hasBeenAsked;

        /** Null if the last request failed. */
        @Nullable
        Report report;

        @Nullable
        String connectedSince;

        /** Whether the host has refused the credential since its last report. */
        boolean isUnauthorized;
    }

    /** Every pattern of a fresh host is proven. One that has restarted, or lacks a router's session, only has fewer. */
    private static final Comparator<Report> PREFERENCE = Comparator.comparing(Report::isFresh)
            .thenComparingInt(Report::patternCount)
            .thenComparing(report -> report.connectedSince() != null);

    private final List<Host> hosts;
    private final List<HostState> states;
    private final Loader loader;
    private final String emptyConfiguration;
    private final Duration holdTime;
    private final Clock clock;
    private final Consumer<String> warnings;
    private ReloadSchedule reloads = new ReloadSchedule();
    private long responseNanos;
    private HostState selectedHost;
    private String lastWarning = "";
    private boolean isOutageLogged;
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
        states = hosts.stream().map(host -> new HostState()).toList();
        selectedHost = states.get(0);
        this.loader = loader;
        this.emptyConfiguration = emptyConfiguration;
        this.holdTime = holdTime;
        this.clock = clock;
        this.warnings = warnings;
        responseNanos = clock.getMonotonicNanos();
    }

    /** Asks one host, and loads a change. Returns false after a failure, when the caller should pause. */
    boolean runStep(int hostIndex) {
        HostState state = states.get(hostIndex);
        // Only the calling thread writes this host's report.
        Report known = state.report;
        try {
            return applyReport(state, hosts.get(hostIndex).readFilter(known == null ? null : known.version()), "");
        } catch (IOException e) {
            if (e instanceof ApiException refusal
                    && refusal.getStatusCode() == HttpResponseStatus.UNAUTHORIZED.code()) {
                logRefusal(hostIndex);
            }
            applyReport(state, null, String.valueOf(e.getMessage()));
            return false;
        }
    }

    private synchronized void logRefusal(int hostIndex) {
        if (!states.get(hostIndex).isUnauthorized) {
            states.get(hostIndex).isUnauthorized = true;
            warnings.accept(
                    "the host of profile " + (hostIndex + 1) + " refuses its credential. The profile is read again"
                            + " each second; if it is a copy, replace it with the host's current one");
        }
    }

    /** {@code report} is null after a request's {@code failure}. Returns false if a load has failed. */
    private synchronized boolean applyReport(HostState state, @Nullable Report report, String failure) {
        state.hasBeenAsked = true;
        state.report = report;
        if (report != null) {
            if (isOutageLogged) {
                reloads = new ReloadSchedule();
            }
            responseNanos = clock.getMonotonicNanos();
            state.isUnauthorized = false;
            detectReconnection(state, report);
        }
        if (!states.stream().allMatch(other -> other.hasBeenAsked)) {
            return true;
        }
        try {
            loadSelectedFilter(failure);
            return true;
        } catch (IOException e) {
            logWarning("the filter is not loaded, and will be tried again: " + e.getMessage());
            return false;
        }
    }

    private void loadSelectedFilter(String failure) throws IOException {
        Report selected = selectReport();
        if (selected != null) {
            if (reloads.isReloadDue(selected.mismatchCount(), clock.getMonotonicNanos())) {
                warnings.accept(selected.mismatchCount()
                        + " routes of the router differ from its filter, which is loaded again");
                loadedConfiguration = null;
            }
            loadConfiguration(selected.configuration());
            isOutageLogged = false;
            lastWarning = "";
            return;
        }
        if (!isOutageLogged) {
            isOutageLogged = true;
            logWarning("no host responds, so the filter is emptied after " + holdTime.toSeconds() + " s: " + failure);
        }
        if (clock.getMonotonicNanos() - responseNanos >= holdTime.toNanos()) {
            // No host can confirm that the router has taken the empty filter.
            if (reloads.isReloadDue(Integer.MAX_VALUE, clock.getMonotonicNanos())) {
                loadedConfiguration = null;
            }
            loadConfiguration(emptyConfiguration);
        }
    }

    /** Among equal hosts the selected one stays, since another may still be receiving the router's table. */
    private @Nullable Report selectReport() {
        for (HostState state : states) {
            if (state.report != null
                    && (selectedHost.report == null || PREFERENCE.compare(state.report, selectedHost.report) > 0)) {
                selectedHost = state;
            }
        }
        return selectedHost.report;
    }

    /** A router that has restarted has no filter, or one that it saved long ago. */
    private void detectReconnection(HostState state, Report report) {
        if (report.connectedSince() != null && !report.connectedSince().equals(state.connectedSince)) {
            state.connectedSince = report.connectedSince();
            loadedConfiguration = null;
        }
    }

    private void loadConfiguration(String configuration) throws IOException {
        if (!isStopped && !configuration.equals(loadedConfiguration)) {
            String loaded = loadedConfiguration;
            loadedConfiguration = null;
            long startNanos = clock.getMonotonicNanos();
            try {
                loader.loadFilter(loaded, configuration);
            } finally {
                reloads.postponeReload(clock.getMonotonicNanos() - startNanos);
            }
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
