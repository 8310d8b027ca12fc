package org.hopproof.relay;

import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.hopproof.relay.link.Frames;
import org.hopproof.relay.link.Link;
import org.jspecify.annotations.Nullable;

/** A relay's table of links, and the choice of the next link for a message. Thread-safe. */
final class Forwarder {
    final LongAdder forwardedCount = new LongAdder();
    final LongAdder forwardedBytes = new LongAdder();
    final LongAdder bouncedCount = new LongAdder();

    /** By host index, the link of each slot. An array is never modified. */
    private final ConcurrentHashMap<Integer, @Nullable Link[]> hostLinks = new ConcurrentHashMap<>();

    private final ConcurrentHashMap<Integer, PeerRelay> peers = new ConcurrentHashMap<>();
    private final IntConsumer missingLinkListener;
    private int hostLinkCount;

    /** {@code missingLinkListener} gets the index of a relay for which a message found no link. */
    Forwarder(IntConsumer missingLinkListener) {
        this.missingLinkListener = missingLinkListener;
    }

    PeerRelay getPeer(int relayIndex) {
        return peers.computeIfAbsent(relayIndex, unused -> new PeerRelay());
    }

    synchronized int countHostLinks() {
        return hostLinkCount;
    }

    /** Passes {@code action} each host's first link. */
    void forEachHost(Consumer<Link> action) {
        hostLinks.values().stream()
                .map(links -> links[0])
                .filter(Objects::nonNull)
                .forEach(action);
    }

    private static int countLinks(@Nullable Link[] links) {
        return (int) Arrays.stream(links).filter(Objects::nonNull).count();
    }

    /** Closes the links that this one replaces: the slot's, or all of a host that had another {@code slotCount}. */
    synchronized void addHostLink(int hostIndex, int slot, int slotCount, Link link) {
        @Nullable Link[] previous = hostLinks.getOrDefault(hostIndex, new Link[0]);
        @Nullable Link[] links = previous.length == slotCount ? previous.clone() : new Link[slotCount];
        links[slot] = link;
        hostLinks.put(hostIndex, links);
        hostLinkCount += countLinks(links) - countLinks(previous);
        for (int index = 0; index < previous.length; index++) {
            Link replaced = previous[index];
            if (replaced != null && (index == slot || previous.length != slotCount)) {
                replaced.close();
            }
        }
    }

    synchronized void removeHostLink(int hostIndex, Link link) {
        hostLinks.computeIfPresent(hostIndex, (unused, previous) -> {
            @Nullable Link[] links = previous.clone();
            Arrays.setAll(links, slot -> link.equals(previous[slot]) ? null : previous[slot]);
            hostLinkCount += countLinks(links) - countLinks(previous);
            return countLinks(links) == 0 ? null : links;
        });
    }

    /**
     * Passes on a message whose source is authenticated, or bounces it.
     *
     * @param selector spreads the sources over the links to one relay
     * @param flowId the sender, to whose share of a congested link the message and its bounce count
     */
    void forwardMessage(EventExecutor currentLoop, int ownIndex, int selector, int flowId, ByteBuf frame) {
        int targetRelay = frame.getInt(Frames.TARGET_RELAY);
        Link next = targetRelay == ownIndex
                ? findHostLink(frame.getInt(Frames.TARGET_HOST), frame.getUnsignedShort(Frames.TARGET_SLOT))
                : findRelayLink(targetRelay, selector);
        boolean isQuestions = frame.getByte(Frames.TYPE) == Frames.QUESTIONS;
        if (next != null && !(isQuestions && next.isPeerDraining())) {
            forwardedCount.increment();
            forwardedBytes.add(frame.readableBytes());
            next.sendFrame(currentLoop, flowId, frame);
        } else if (isQuestions) {
            bouncedCount.increment();
            int cause = targetRelay == ownIndex ? Frames.CAUSE_HOST_ABSENT : Frames.CAUSE_RELAY_UNREACHABLE;
            forwardMessage(currentLoop, ownIndex, selector, flowId, Frames.createBounce(frame, cause));
        }
    }

    @Nullable
    Link findHostLink(int hostIndex, int slot) {
        @Nullable Link[] links = hostLinks.get(hostIndex);
        return links == null ? null : links[slot % links.length];
    }

    private @Nullable Link findRelayLink(int relayIndex, int selector) {
        PeerRelay peer = peers.get(relayIndex);
        Link link = peer == null ? null : peer.selectLink(selector);
        if (link == null) {
            missingLinkListener.accept(relayIndex);
        }
        return link;
    }
}
