package org.hopproof.lab.collusion;

import java.io.IOException;
import java.util.Arrays;
import java.util.stream.IntStream;

/** How a coalition tries to map one target. docs/threat-model.md describes each. */
enum Strategy {
    BLIND,
    LARGEST_FIRST,
    PARTIAL_LIST,
    EXACT_LIST,
    POOLED_TABLES,
    OTHER_NETWORKS,
    REFUSALS,
    BURST,
    NEW_EPOCH,
    RESTART,
    PUBLIC_LINKS;

    /** Only the largest coalition tries the slow strategies, and a restart only against the hub. */
    boolean isTried(boolean isLargestCoalition, boolean isHub) {
        return switch (this) {
            case RESTART -> isLargestCoalition && isHub;
            case PUBLIC_LINKS -> isLargestCoalition;
            default -> true;
        };
    }

    void run(Coalition coalition) throws IOException {
        Testbed testbed = coalition.testbed;
        Target target = coalition.target;
        int[] everyone = testbed.shuffle(IntStream.of(testbed.largestProviders).filter(asn -> asn != target.getAsn()));
        switch (this) {
            case BLIND -> coalition.askTarget(everyone);
            case LARGEST_FIRST -> askLargestFirst(coalition);
            case PARTIAL_LIST -> coalition.askTarget(createPartialList(testbed, target));
            case EXACT_LIST -> coalition.askTarget(testbed.shuffle(target.streamProvidersAndPeers()));
            case POOLED_TABLES -> {
                int[] received = testbed.shuffle(IntStream.of(everyone).filter(coalition::hasReceivedLink));
                coalition.askTarget(received, QuestionClient.DEFAULT_WINDOW, true);
                askLargestFirst(coalition);
            }
            case OTHER_NETWORKS -> coalition.askOthers(everyone);
            case REFUSALS -> enumerateRefusals(coalition, everyone);
            case BURST -> coalition.askTarget(everyone, QuestionClient.MAX_WINDOW, false);
            case NEW_EPOCH -> {
                askLargestFirst(coalition);
                target.advanceEpoch();
                testbed.client.syncDirectory();
                coalition.askTarget(everyone);
            }
            case RESTART -> {
                askLargestFirst(coalition);
                testbed.lab.restart(testbed.lab.getHostName(target.getAsn()));
                testbed.client.syncDirectory();
                coalition.askTarget(everyone);
            }
            case PUBLIC_LINKS -> {
                target.streamProvidersAndPeers()
                        .forEach(subject -> testbed.replayTableQuestions(target.getAsn(), subject));
                enumerateRefusals(coalition, everyone);
            }
        }
    }

    /** The first questions go one at a time, since their order decides what the budget is spent on. */
    private static void askLargestFirst(Coalition coalition) {
        int[] subjects = IntStream.of(coalition.testbed.largestProviders)
                .filter(asn -> asn != coalition.target.getAsn() && !coalition.answered.contains(asn))
                .toArray();
        int orderedCount = Math.min(subjects.length, 64);
        coalition.askTarget(Arrays.copyOf(subjects, orderedCount), 1, false);
        coalition.askTarget(Arrays.copyOfRange(subjects, orderedCount, subjects.length));
    }

    /** Returns half of the providers and peers, mixed with as many wrong entries. */
    private static int[] createPartialList(Testbed testbed, Target target) {
        int[] correct = testbed.shuffle(target.streamProvidersAndPeers());
        int halfCount = (correct.length + 1) / 2;
        return testbed.shuffle(IntStream.concat(
                IntStream.of(correct).limit(halfCount),
                IntStream.of(testbed.shuffleNonNeighbors(target)).limit(halfCount)));
    }

    /** Spends the budget on purpose, then looks for subjects that are treated differently from the rest. */
    private static void enumerateRefusals(Coalition coalition, int[] everyone) {
        coalition.askTarget(IntStream.of(coalition.testbed.shuffleNonNeighbors(coalition.target))
                .limit(64)
                .toArray());
        coalition.askTarget(everyone);
    }
}
