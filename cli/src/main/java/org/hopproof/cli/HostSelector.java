package org.hopproof.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.ApiException;
import org.hopproof.net.Address;

/**
 * Selects the first of a network's hosts that responds, and probes each address once. If none responds it selects the
 * first, whose failure the command then reports. Not thread-safe.
 */
final class HostSelector {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

    private final Consumer<String> warnings;
    private final Map<Address, Boolean> isResponsiveByAddress = new HashMap<>();

    HostSelector(Consumer<String> warnings) {
        this.warnings = warnings;
    }

    ClientProfile selectHttpHost(List<ClientProfile> profiles) {
        return selectHost(profiles, ClientProfile::httpAddress, HostSelector::probeHttp);
    }

    /** Sends a GET to the selected host, and to the next one after status 503, with which a host that is behind refuses. */
    <T> T readResource(List<ClientProfile> profiles, String path, Class<T> responseType) throws IOException {
        ClientProfile profile = selectHttpHost(profiles);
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
        return selectHost(profiles, ClientProfile::streamAddress, HostSelector::probeStream);
    }

    private ClientProfile selectHost(
            List<ClientProfile> profiles, Function<ClientProfile, Address> addresses, Predicate<ClientProfile> probe) {
        for (int index = 0; profiles.size() > 1 && index < profiles.size(); index++) {
            ClientProfile profile = profiles.get(index);
            boolean isResponsive = isResponsiveByAddress.computeIfAbsent(addresses.apply(profile), address -> {
                boolean hasResponded = probe.test(profile);
                if (!hasResponded) {
                    warnings.accept(
                            "warning: the host at " + address + " is unavailable; trying the network's other hosts");
                }
                return hasResponded;
            });
            if (isResponsive) {
                return profile;
            }
        }
        return profiles.get(0);
    }

    private static boolean probeHttp(ClientProfile profile) {
        try {
            new ApiClient(profile, PROBE_TIMEOUT).get("/health", JsonNode.class);
            return true;
        } catch (IOException e) {
            return e instanceof ApiException;
        }
    }

    private static boolean probeStream(ClientProfile profile) {
        try (VerifyClient client = new VerifyClient()) {
            return client.openSession(profile)
                    .handle((ignored, failure) -> failure == null)
                    .completeOnTimeout(false, PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
    }
}
