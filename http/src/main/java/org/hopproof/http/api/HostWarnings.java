package org.hopproof.http.api;

import java.util.ArrayList;
import java.util.List;
import org.hopproof.leaks.LeakStatus;
import org.hopproof.leaks.aspa.AspaStatus;
import org.hopproof.transport.TransportStatus;
import org.hopproof.verifier.VerifierStatistics;
import org.jspecify.annotations.Nullable;

/** Collects what needs an operator's attention on a host that may still be ready. Not thread-safe. */
final class HostWarnings {
    private final List<String> warnings = new ArrayList<>();

    HostWarnings addTransport(TransportStatus transport) {
        transport.relays().stream()
                .filter(relay -> !relay.isConnected())
                .forEach(relay -> warnings.add("the relay at " + relay.address() + " is not connected"));
        transport.relays().stream()
                .filter(TransportStatus.RelayStatus::lacksMemory)
                .forEach(relay -> warnings.add("the relay at " + relay.address()
                        + " lacks the memory for some networks' sealed answers, so their paths are slower"));
        if (transport.unreachableNetworkCount() > 0) {
            warnings.add(transport.unreachableNetworkCount()
                    + " members are unreachable, so paths through them are unknown");
        }
        return this;
    }

    HostWarnings addCache(@Nullable String failure) {
        if (failure != null) {
            warnings.add("the records are not being cached, so this host cannot restore them after a forced recovery"
                    + " of the log: " + failure);
        }
        return this;
    }

    HostWarnings addFiles(@Nullable String failure) {
        if (failure != null) {
            warnings.add(
                    "admission.json may have retired keys until the disk works and the node has restarted: " + failure);
        }
        return this;
    }

    HostWarnings addAspa(AspaStatus aspa) {
        String cause = aspa.error() == null ? "" : ": " + aspa.error();
        if (aspa.state() == AspaStatus.State.MISSING) {
            warnings.add("the ASPA records are missing and reject nothing" + cause);
        } else if (aspa.state() == AspaStatus.State.STALE) {
            warnings.add("the ASPA records are stale (" + aspa.ageSeconds() + " s old) and reject nothing" + cause);
        } else if (aspa.error() != null) {
            warnings.add("the ASPA records cannot be refreshed, so the last ones stay in use" + cause);
        }
        return this;
    }

    HostWarnings addLeaks(LeakStatus leaks) {
        if (leaks.current().unindexedRouteCount() > 0) {
            warnings.add(leaks.current().unindexedRouteCount()
                    + " leaking routes are not listed, because the index reached its memory limit; enlarge the heap");
        }
        if (leaks.webhookError() != null) {
            warnings.add("the last call of the webhook failed: " + leaks.webhookError());
        }
        if (leaks.historyError() != null) {
            warnings.add("incidents are not being saved: " + leaks.historyError());
        }
        return this;
    }

    HostWarnings addVerifier(VerifierStatistics verifier) {
        if (verifier.freeRouteBytes() == 0) {
            warnings.add("the node holds its limit of watched routes (" + verifier.watchedRoutes()
                    + "), so further routes get no verdict; enlarge the heap");
        }
        return this;
    }

    List<String> toList() {
        return List.copyOf(warnings);
    }
}
