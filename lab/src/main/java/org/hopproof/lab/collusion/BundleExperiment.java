package org.hopproof.lab.collusion;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.policy.Policy;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.store.BundleFiles;

/** Copies a relay's bundles before and after the largest networks drop their providers, and after they restore them. */
final class BundleExperiment {
    private static final int CHANGING_COUNT = 32;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private BundleExperiment() {}

    static BundleArchive collectBundles(Testbed testbed) throws IOException {
        BundleArchive archive = new BundleArchive();
        copyBundles(testbed, archive);
        for (boolean hasProviders : new boolean[] {false, true}) {
            for (int asn : Arrays.copyOf(testbed.largestProviders, CHANGING_COUNT)) {
                Policy policy = testbed.getPolicy(asn);
                testbed.createOperatorClient(asn)
                        .changePolicy(PolicyChange.replaceAll(
                                hasProviders
                                        ? policy
                                        : new Policy(asn, new int[0], policy.peers(), policy.customers())));
            }
            copyBundles(testbed, archive);
        }
        return archive;
    }

    private static void copyBundles(Testbed testbed, BundleArchive archive) throws IOException {
        Directory directory = testbed.client.syncDirectory();
        Path bundleDirectory =
                testbed.lab.getDataDirectory(ProcessKind.RELAY.formatName(0)).resolve("bundles");
        Polling.waitUntil("a relay to store every current bundle", TIMEOUT, () -> {
            List<Bundle> current = BundleFiles.readBundles(bundleDirectory).stream()
                    .filter(bundle -> bundle.getHeader().isCurrent(directory))
                    .toList();
            current.forEach(bundle -> archive.addBundle(
                    bundle,
                    directory.getRoot(directory.findIndex(bundle.getHeader().getProver()))));
            return current.size() == testbed.topology.getMemberCount();
        });
    }
}
