package org.hopproof.promises.check;

import java.util.List;
import java.util.Set;
import org.hopproof.promises.history.Event.Answer;
import org.hopproof.promises.history.Topology;
import org.jspecify.annotations.Nullable;

/** Valley-freeness of a path from the origin to its verifier, for an update that states no role. */
record Oracle(List<Integer> path, Answers answers) {
    interface Answers {
        /** Returns null where the answer is missing. */
        @Nullable
        Answer getAnswer(int asn, int subject);
    }

    static Answer getTrueAnswer(int asn, int subject, Set<Integer> providers) {
        if (providers.contains(subject)) {
            return Answer.PROVIDER;
        }
        return Topology.getNetwork(asn).peers().contains(subject) ? Answer.PEER : Answer.NOT_PROVIDER;
    }

    /** The verifier's own commitment alone proves the last hop. */
    boolean isEveryHopProven() {
        int lastHop = path.size() - 2;
        for (int hop = 0; hop < lastHop; hop++) {
            Answer sender = getSenderAnswer(hop);
            Answer receiver = getReceiverAnswer(hop);
            if (sender != Answer.PROVIDER && receiver != Answer.PROVIDER && (sender == null || receiver == null)) {
                return false;
            }
        }
        return getReceiverAnswer(lastHop) != null;
    }

    /** Whether the answers show up hops, then at most one mutual peering, then down hops. */
    boolean isValleyFree() {
        int hop = 0;
        int hopCount = path.size() - 1;
        while (hop < hopCount - 1 && getSenderAnswer(hop) == Answer.PROVIDER) {
            hop++;
        }
        if (hop == hopCount - 1) {
            return true;
        }
        if (getSenderAnswer(hop) == Answer.PEER && getReceiverAnswer(hop) == Answer.PEER) {
            hop++;
        }
        while (hop < hopCount && getReceiverAnswer(hop) == Answer.PROVIDER) {
            hop++;
        }
        return hop == hopCount;
    }

    /** Whether a network that did not get the route from a customer passed it to a network that is not its customer. */
    boolean isLeakProven() {
        int lastHop = path.size() - 2;
        boolean hasDescended = false;
        for (int hop = 0; hop < lastHop; hop++) {
            if (hasDescended && deniesProvider(getReceiverAnswer(hop))) {
                return true;
            }
            hasDescended |= deniesProvider(getSenderAnswer(hop));
        }
        Topology.Network verifier = Topology.getNetwork(path.get(lastHop + 1));
        int neighbor = path.get(lastHop);
        return hasDescended
                && (verifier.peers().contains(neighbor)
                        || verifier.getCustomers().contains(neighbor));
    }

    /** Whether the path crosses a provider link that its customer has dropped, so that Unknown can be the right verdict. */
    boolean hasDroppedLink() {
        for (int hop = 0; hop < path.size() - 1; hop++) {
            if (isDropped(path.get(hop), path.get(hop + 1)) || isDropped(path.get(hop + 1), path.get(hop))) {
                return true;
            }
        }
        return false;
    }

    private boolean isDropped(int asn, int subject) {
        return Topology.getNetwork(asn).optionalProviders().contains(subject)
                && deniesProvider(answers.getAnswer(asn, subject));
    }

    private static boolean deniesProvider(@Nullable Answer answer) {
        return answer != null && answer != Answer.PROVIDER;
    }

    private @Nullable Answer getSenderAnswer(int hop) {
        return answers.getAnswer(path.get(hop), path.get(hop + 1));
    }

    private @Nullable Answer getReceiverAnswer(int hop) {
        return answers.getAnswer(path.get(hop + 1), path.get(hop));
    }
}
