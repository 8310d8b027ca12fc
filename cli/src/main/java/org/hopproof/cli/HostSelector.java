package org.hopproof.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.ApiException;
import org.hopproof.net.Address;

/**
 * Selects the first of a network's hosts that responds and has the log, and probes each address once. Failing that it selects
 * the first that responds, then the first whose probe timed out, since it may only be slow, or else the first, whose failure the
 * command then reports. Not thread-safe.
 */
final class HostSelector {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    /** In order of preference. */
    private enum State {
        CURRENT,
        BEHIND,
        SILENT,
        FAILED
    }

    private final Consumer<String> warnings;
    private final Map<Address, State> statesByAddress = new HashMap<>();

    HostSelector(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    ClientProfile selectHttpHost(List<ClientProfile> profiles) {
        return selectHost(profiles, ClientProfile::httpAddress, HostSelector::probeHttp, false);
    }

    /** Also selects a host that is behind, for a request to which that host gives its cause. */
    ClientProfile selectRespondingHttpHost(List<ClientProfile> profiles) {
        return selectHost(profiles, ClientProfile::httpAddress, HostSelector::probeHttp, true);
    }

    /** Sends a GET to the selected host, and to the next one after status 503, with which a host that is behind refuses. */
    <T> T readResource(List<ClientProfile> profiles, String path, Class<T> responseType) throws IOException {
        ClientProfile profile = selectRespondingHttpHost(profiles);
        try {
            return new ApiClient(profile).get(path, responseType);
        } catch (ApiException e) {
            List<ClientProfile> remaining = profiles.subList(profiles.indexOf(profile) + 1, profiles.size());
            if (remaining.isEmpty() || e.getStatusCode() != HttpResponseStatus.SERVICE_UNAVAILABLE.code()) {
                throw e;
            }
            warnings.accept("warning: the host at " + profile.httpAddress() + " refused (" + e.getMessage()
                    + "); trying the network's other hosts");
            return readResource(remaining, path, responseType);
        }
    }

    ClientProfile selectStreamHost(List<ClientProfile> profiles) {
        return selectHost(profiles, ClientProfile::streamAddress, HostSelector::probeStream, false);
    }

    private ClientProfile selectHost(
            List<ClientProfile> profiles,
            Function<ClientProfile, Address> addresses,
            Function<ClientProfile, State> probe,
            boolean acceptsBehind) {
        ClientProfile best = profiles.get(0);
        State bestState = State.FAILED;
        for (int index = 0; profiles.size() > 1 && index < profiles.size(); index++) {
            ClientProfile profile = profiles.get(index);
            State state = statesByAddress.computeIfAbsent(addresses.apply(profile), address -> {
                State probed = probe.apply(profile);
                if (probed == State.BEHIND ? !acceptsBehind : probed != State.CURRENT) {
                    warnings.accept("warning: the host at " + address
                            + (probed == State.BEHIND ? " is behind the log" : " is unavailable")
                            + "; trying the network's other hosts");
                }
                return probed;
            });
            if (state == State.CURRENT || (state == State.BEHIND && acceptsBehind)) {
                return profile;
            }
            if (state.compareTo(bestState) < 0) {
                best = profile;
                bestState = state;
            }
        }
        return best;
    }

    /** Requests the cheapest resource that needs the log. {@code /health} also fails for other networks and for relays. */
    private static State probeHttp(ClientProfile profile) {
        try {
            new ApiClient(profile, PROBE_TIMEOUT).get("metrics-credential", JsonNode.class);
            return State.CURRENT;
        } catch (ApiException e) {
            return e.getStatusCode() == HttpResponseStatus.SERVICE_UNAVAILABLE.code() ? State.BEHIND : State.CURRENT;
        } catch (SocketTimeoutException e) {
            return State.SILENT;
        } catch (IOException e) {
            return State.FAILED;
        }
    }

    /** Verifies a path without a hop, which asks no other network. */
    private static State probeStream(ClientProfile profile) {
        try (VerifyClient client = new VerifyClient()) {
            return client.verify(profile, Update.of(Role.OBSERVER, profile.asn()), false)
                    .thenApply(result -> switch (result.reason) {
                        case UNREACHABLE -> State.FAILED;
                        case STALE_LOG -> State.BEHIND;
                        default -> State.CURRENT;
                    })
                    .completeOnTimeout(State.SILENT, PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }
}
