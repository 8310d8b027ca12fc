package org.hopproof.lab.workload;

import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.hopproof.core.policy.Policy;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.daemon.PrivateFederation;
import org.hopproof.gateway.stream.StreamServer;
import org.hopproof.net.Address;
import org.hopproof.net.Environment;
import org.hopproof.net.Fingerprint;
import org.hopproof.node.host.Host;
import org.hopproof.node.verifier.Verifier;
import org.hopproof.node.verifier.VerifierSettings;

/**
 * Compiles the load generator's own code before a run, so that its slow start is not counted as the nodes' latency. It
 * sends the start of the workload to one verifier of a private federation, and nothing to the real nodes.
 */
final class DriverWarmUp {
    private static final int MIN_UPDATE_COUNT = 20_000;
    private static final long DURATION_MILLIS = 2000;
    private static final int ASN = 1;

    private DriverWarmUp() {}

    static void runWorkload(
            List<ClientProfile> profiles, Workload workload, int threadCount, Supplier<ResultInspector> inspectors)
            throws IOException, InterruptedException {
        if (workload.getSize() < MIN_UPDATE_COUNT) {
            return;
        }
        List<Policy> policies = List.of(new Policy(ASN, new int[0], new int[0], new int[0]));
        try (PrivateFederation federation =
                new PrivateFederation(policies, 0, VerifierSettings.DEFAULT, Environment.SYSTEM)) {
            Host host = federation.getDaemon().getHost();
            host.whenReady().join();
            Verifier verifier = host.getNodes().get(0).getVerifier();
            try (StreamServer server = StreamServer.start(
                    host.getTransport(), new Address("127.0.0.1", 0), host.getIdentity(), (asn, unused) -> verifier)) {
                Address address = server.getAddress();
                Fingerprint fingerprint = host.getIdentity().getFingerprint();
                List<ClientProfile> substitutes = profiles.stream()
                        .map(profile -> new ClientProfile(profile.asn(), address, address, fingerprint, ""))
                        .toList();
                try (LoadDriver driver = LoadDriver.connect(substitutes, threadCount)) {
                    driver.start(workload, inspectors, System.nanoTime() - workload.getTimeNanos(0));
                    Thread.sleep(DURATION_MILLIS);
                }
            }
        }
    }
}
