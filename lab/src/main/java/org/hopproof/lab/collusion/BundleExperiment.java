package org.hopproof.lab.collusion;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hopproof.core.commitment.PeerClaims;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.sealed.LookupToken;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.log.directory.Directory;
import org.hopproof.relay.bundle.Bundle;
import org.hopproof.relay.store.BundleFiles;
import org.hopproof.transport.Question;

/** Copies a relay's bundles before and after the largest networks drop their providers, and after they restore them. */
final class BundleExperiment {
    private static final int CHANGING_COUNT = 32;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private BundleExperiment() {}

    static BundleArchive collectBundles(Testbed testbed) throws IOException {
        BundleArchive archive = new BundleArchive();
        copyBundles(testbed, archive);
        collectLookupTokens(testbed, archive);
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

    /** The questions have link tokens, because the budgets may be spent. */
    private static void collectLookupTokens(Testbed testbed, BundleArchive archive) {
        List<Question> questions = new ArrayList<>();
        for (Policy policy : testbed.topology.getMemberPolicies()) {
            for (int provider : policy.providers()) {
                Question question = testbed.client.createQuestion(testbed.getQuerier(0), policy.asn(), provider);
                question.setLinkToken(testbed.lab.getLinkToken(policy.asn(), provider));
                questions.add(question);
            }
        }
        for (QuestionClient.Reply reply : testbed.client.sendQuestions(questions, QuestionClient.DEFAULT_WINDOW)) {
            if (LabProvers.isProvider(reply)) {
                archive.addLookupToken(
                        reply.question().prover,
                        reply.question().subject,
                        LookupToken.readFrom(reply.bytes(), PeerClaims.LOOKUP_TOKEN_OFFSET));
            }
        }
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
