package org.hopproof.lab.bench.relays;

import io.netty.channel.EventLoop;
import java.util.List;
import org.hopproof.core.crypto.Secrets;
import org.hopproof.core.proof.TieredTree;
import org.hopproof.core.proof.TreeSpec;
import org.hopproof.log.client.LogMirror;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Commands;
import org.hopproof.log.directory.Directory;
import org.hopproof.log.directory.HostRoute;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Identity;
import org.hopproof.net.Transport;
import org.hopproof.relay.link.QueueBudget;
import org.hopproof.transport.AnswerListener;
import org.hopproof.transport.AnswerWriter;
import org.hopproof.transport.Endpoint;
import org.hopproof.transport.Question;
import org.hopproof.transport.TransportStatus.RelayStatus;
import org.jspecify.annotations.Nullable;

/**
 * The host of one network, with its own TLS key, message key, relay links and commitment. It has no store, budget,
 * verifier or prober, and shares its event loop and its mirror. Thread-safe.
 */
final class SimulatedHost {
    static final int EPOCH = 1;
    private static final byte[] NO_PEER_FIELDS = new byte[AnswerListener.PEER_FIELDS_LENGTH];

    final int asn;
    final EventLoop eventLoop;
    final Endpoint endpoint;
    final NetworkKeys keys = NetworkKeys.generate();
    private final Identity identity = Identity.generate();
    private final Directory listing;
    private final TieredTree tree;
    private final byte[] providerOpening;

    /** Null until {@link #startConnecting}: an endpoint connects as soon as it sees its route. */
    private volatile @Nullable LogMirror visibleMirror;

    private volatile boolean isAskedByVerifier;

    /** {@code listing} has every ASN, and no route of this host. */
    SimulatedHost(int asn, Directory listing, Transport transport, EventLoop eventLoop, QueueBudget budget) {
        this.asn = asn;
        this.listing = listing;
        this.eventLoop = eventLoop;
        int providerIndex = listing.findIndex(Hierarchy.getProvider(asn));
        int[] providerIndices = asn == Hierarchy.ROOT_ASN ? new int[0] : new int[] {providerIndex};
        TreeSpec spec = new TreeSpec(
                asn,
                listing.findIndex(asn),
                EPOCH,
                listing.getCurrentShape(),
                listing.getSize(),
                Secrets.generateBytes(TreeSpec.SEED_LENGTH),
                providerIndices,
                new int[0],
                false);
        tree = TieredTree.build(spec, listing::getAsn, TieredTree.LARGE_SUBTREE_HEIGHT);
        providerOpening = tree.createProof(providerIndex, listing::getAsn);
        endpoint = new Endpoint(transport, List.of(eventLoop), identity, this::getDirectory, budget);
        endpoint.alignClock(System.currentTimeMillis());
        endpoint.setHandler(this::answerQuestion);
    }

    private Directory getDirectory() {
        LogMirror mirror = visibleMirror;
        return mirror == null ? listing : mirror.getView().directory();
    }

    Command createBinding(Directory directory) {
        return Commands.bindHost(directory, asn, keys, identity.getFingerprint(), null);
    }

    /** Spreads the hosts evenly over all pairs of relays. */
    Command createRoute(Directory directory) {
        int relayCount = directory.getRelayCount();
        int first = asn % relayCount;
        int second = (first + 1 + asn / relayCount % (relayCount - 1)) % relayCount;
        HostRoute route = new HostRoute(endpoint.getMessageKey(), new int[] {first, second});
        return Commands.setHostRoute(directory, asn, keys, identity.getFingerprint(), route);
    }

    Command createCommit(Directory directory) {
        return Commands.commit(directory, asn, keys, EPOCH, listing.getSize(), tree.getRoot());
    }

    void startConnecting(LogMirror mirror) {
        visibleMirror = mirror;
    }

    boolean hasBothLinks() {
        return endpoint.getRelayStatuses().stream()
                        .filter(RelayStatus::isConnected)
                        .count()
                == HostRoute.MAX_RELAY_COUNT;
    }

    boolean isAskedByVerifier() {
        return isAskedByVerifier;
    }

    private void answerQuestion(Question question, AnswerWriter writer) {
        if (question.querier == Hierarchy.VERIFIER_ASN) {
            isAskedByVerifier = true;
        }
        byte[] opening = question.subject == Hierarchy.getProvider(asn)
                ? providerOpening
                : tree.createProof(listing.findIndex(question.subject), listing::getAsn);
        writer.writeAnswer(question.id, 0, NO_PEER_FIELDS, opening, 0, opening.length);
    }
}
