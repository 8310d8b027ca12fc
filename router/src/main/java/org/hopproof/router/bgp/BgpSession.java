package org.hopproof.router.bgp;

import io.netty.buffer.Unpooled;
import io.netty.handler.timeout.IdleState;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Objects;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Update;
import org.hopproof.formats.bgp.ByteReader;
import org.hopproof.formats.bgp.ByteWriter;
import org.hopproof.formats.bgp.Family;
import org.hopproof.formats.bgp.MalformedMessageException;
import org.hopproof.formats.bgp.MessageHeader;
import org.hopproof.formats.bgp.OpenMessage;
import org.hopproof.formats.bgp.UpdateEncoding;
import org.hopproof.formats.bgp.UpdateParser;
import org.hopproof.router.session.ConfiguredRouter;
import org.hopproof.router.session.LeakInspector;
import org.hopproof.router.session.RouterConnection;
import org.hopproof.router.session.ScannedMessage;
import org.jspecify.annotations.Nullable;

/**
 * The passive end of one iBGP session (RFC 4271). The router's ADD-PATH capability decides its function: with "send" it
 * carries candidate routes, with "receive" it gets the {@link ReturnedRoutes}, and with "receive" alone it is in strict mode.
 *
 * <p>Runs on its listener's event loop only.
 */
final class BgpSession extends RouterConnection {
    private static final int HOLD_SECONDS = 30;
    private static final int MIN_HOLD_SECONDS = 3;

    /** The shortest body of each message type, from OPEN to ROUTE-REFRESH. */
    private static final int[] MIN_BODY_LENGTHS = {10, 4, 2, 0, 4};

    /** 192.0.0.8, the dummy address of RFC 7600, which no router has as its own identifier. */
    private static final int ROUTER_ID = 0xC0000008;

    private enum State {
        OPEN_SENT(Notification.UNEXPECTED_IN_OPEN_SENT),
        OPEN_CONFIRM(Notification.UNEXPECTED_IN_OPEN_CONFIRM),
        ESTABLISHED(Notification.UNEXPECTED_IN_ESTABLISHED);

        final Notification unexpectedMessageError;

        State(Notification unexpectedMessageError) {
            this.unexpectedMessageError = unexpectedMessageError;
        }
    }

    private final int asn;
    private final InetAddress address;
    private final RouterState router;
    private final OpenMessage ownOpen = new OpenMessage();
    private @Nullable InetAddress ownAddress;
    private State state = State.OPEN_SENT;
    private OpenMessage routerOpen = new OpenMessage();
    private UpdateEncoding encoding = new UpdateEncoding(true, 0, true);
    private final ByteReader body = new ByteReader();

    /** Both are null unless the session is established and sends candidate routes. */
    private @Nullable CandidateRoutes candidates;

    private @Nullable UpdateHandler updateHandler;

    /** Whether the end of the router's first table must be found with a route refresh that has not been requested yet. */
    private boolean needsRefresh;

    BgpSession(BgpSettings settings, ConfiguredRouter configuredRouter, RouterState router) {
        super(configuredRouter, MessageHeader.LENGTH);
        address = configuredRouter.getAddress();
        this.router = router;
        asn = Asn.fromLong(settings.asn());
        Long sessionAsn = settings.sessionAsn();
        ownOpen.asn = sessionAsn == null ? asn : Asn.fromLong(sessionAsn);
        ownOpen.holdSeconds = HOLD_SECONDS;
        ownOpen.routerId = ROUTER_ID;
        ownOpen.hasFourByteAsns = true;
        ownOpen.hasExtendedMessages = true;
        ownOpen.hasExtendedNextHops = true;
        ownOpen.sendsEndOfRib = true;
        ownOpen.hasEnhancedRouteRefresh = true;
        ownOpen.families = Family.ALL_MASK;
        ownOpen.addPathSendFamilies = Family.ALL_MASK;
        ownOpen.addPathReceiveFamilies = Family.ALL_MASK;
    }

    @Override
    protected void onSessionStart(SocketAddress localAddress) {
        ownAddress = ((InetSocketAddress) localAddress).getAddress();
        setIdleTimeouts(HOLD_SECONDS, 0);
        ByteWriter message = new ByteWriter();
        ownOpen.write(message);
        getChannel().writeAndFlush(message.copyToBuffer());
    }

    @Override
    protected void checkHeader(ByteReader header) {
        long marker = header.readLong();
        marker &= header.readLong();
        int length = header.readUnsignedShort();
        int type = header.readUnsignedByte();
        if (marker != -1) {
            throw rejectHeader(Notification.BAD_MARKER, new ByteWriter(), "the message marker is not all ones");
        }
        if (type < MessageHeader.OPEN || type > MessageHeader.ROUTE_REFRESH) {
            throw rejectHeader(
                    Notification.BAD_MESSAGE_TYPE,
                    new ByteWriter().writeByte(type),
                    "message type " + type + " is unknown");
        }
        if (length < MessageHeader.LENGTH + MIN_BODY_LENGTHS[type - MessageHeader.OPEN]
                || length > getMaxLength(type)) {
            throw rejectHeader(
                    Notification.BAD_MESSAGE_LENGTH,
                    new ByteWriter().writeShort(length),
                    "length " + length + " is outside the range of message type " + type);
        }
    }

    @Override
    protected int getMessageLength(byte[] input, int offset) {
        int lengthOffset = offset + MessageHeader.MARKER_LENGTH;
        return Byte.toUnsignedInt(input[lengthOffset]) << Byte.SIZE | Byte.toUnsignedInt(input[lengthOffset + 1]);
    }

    @Override
    protected boolean scanMessage(ByteReader message, ScannedMessage target) {
        return updateHandler != null
                && message.getRemaining() <= getMaxLength(MessageHeader.UPDATE)
                && MessageHeader.skipUpdateHeader(message)
                && updateHandler.scanUpdate(message, target);
    }

    @Override
    protected boolean applyKnownUpdate(ScannedMessage message) {
        return Objects.requireNonNull(updateHandler).applyKnownUpdate(message);
    }

    @Override
    protected void handleMessage(ByteReader message) {
        int type = MessageHeader.readMessage(message, body);
        if (type != MessageHeader.UPDATE || state != State.ESTABLISHED) {
            handleControlMessage(type);
            return;
        }
        UpdateParser parser = getContext().loop().parser;
        if (updateHandler == null) {
            parser.parseUpdate(body, encoding);
        } else {
            updateHandler.handleUpdate(body);
            requestFirstRefresh();
        }
        if (parser.getAttributeError() != null) {
            logWarning("treating the routes of an UPDATE as withdrawn: " + parser.getAttributeError());
        }
        if (updateHandler == null && parser.nextAnnouncement()) {
            logWarning("ignoring routes from a session that did not negotiate ADD-PATH send");
        }
    }

    @Override
    protected Update readCurrentRoute() {
        return Objects.requireNonNull(updateHandler).readCurrentRoute();
    }

    @Override
    protected boolean keepsAttributes() {
        return true;
    }

    private int getMaxLength(int type) {
        if (type == MessageHeader.KEEPALIVE) {
            return MessageHeader.LENGTH;
        }
        return routerOpen.hasExtendedMessages
                ? MessageHeader.MAX_EXTENDED_MESSAGE_LENGTH
                : MessageHeader.MAX_MESSAGE_LENGTH;
    }

    /** Ends the session and returns the exception that stops the reading. */
    private MalformedMessageException rejectHeader(Notification notification, ByteWriter data, String cause) {
        failSession(notification, data, cause);
        return new MalformedMessageException(cause);
    }

    /** Handles any message but an UPDATE of an established session. */
    private void handleControlMessage(int type) {
        if (type == MessageHeader.KEEPALIVE && state != State.OPEN_SENT) {
            if (state == State.OPEN_CONFIRM) {
                establishSession();
            } else if (candidates != null && routerOpen.hasEnhancedRouteRefresh) {
                Family family = candidates.returnedRoutes.onKeepalive();
                if (family != null) {
                    requestRefresh(family.getMask());
                }
            }
        } else if (type == MessageHeader.OPEN && state == State.OPEN_SENT) {
            handleOpen();
        } else if (type == MessageHeader.ROUTE_REFRESH && state == State.ESTABLISHED) {
            handleRouteRefresh();
        } else if (type == MessageHeader.NOTIFICATION) {
            endSession(
                    "the router sent error code " + body.readUnsignedByte() + ", subcode " + body.readUnsignedByte(),
                    Unpooled.EMPTY_BUFFER);
        } else {
            failSession(
                    state.unexpectedMessageError,
                    new ByteWriter().writeByte(type),
                    "message type " + type + " is unexpected in state " + state);
        }
    }

    private void handleOpen() {
        int version = new ByteReader().copyRange("OPEN", body).readUnsignedByte();
        if (version != OpenMessage.VERSION) {
            failSession(
                    Notification.UNSUPPORTED_VERSION,
                    new ByteWriter().writeShort(OpenMessage.VERSION),
                    "BGP version " + version + " is not " + OpenMessage.VERSION);
            return;
        }
        try {
            routerOpen = OpenMessage.parse(body);
        } catch (MalformedMessageException e) {
            failSession(Notification.MALFORMED_OPEN, "malformed OPEN: " + e.getMessage());
            return;
        }
        int holdSeconds = Math.min(routerOpen.holdSeconds, HOLD_SECONDS);
        if (routerOpen.hasUnknownParameter) {
            failSession(Notification.UNSUPPORTED_PARAMETER, "OPEN has an optional parameter other than capabilities");
        } else if (routerOpen.hasRoleConflict) {
            failSession(Notification.ROLE_MISMATCH, "OPEN has Role capabilities with different values");
        } else if (routerOpen.asn != ownOpen.asn) {
            failSession(
                    Notification.BAD_PEER_AS,
                    "the router is in " + Asn.format(routerOpen.asn) + "; expected iBGP in " + Asn.format(ownOpen.asn));
        } else if (routerOpen.routerId == 0 || routerOpen.routerId == ROUTER_ID) {
            failSession(
                    Notification.BAD_IDENTIFIER,
                    "router id " + NetUtil.intToIpAddress(routerOpen.routerId) + " is reserved");
        } else if (holdSeconds < MIN_HOLD_SECONDS) {
            // With hold time 0 the router would keep the returned routes of a hung node forever.
            failSession(Notification.UNACCEPTABLE_HOLD_TIME, "hold time " + holdSeconds + " s is less than 3 s");
        } else if (!routerOpen.hasFourByteAsns || (!sendsCandidates() && !receivesVerdicts())) {
            ByteWriter requiredCapabilities = new ByteWriter();
            ownOpen.writeEncodingCapabilities(requiredCapabilities);
            failSession(
                    Notification.UNSUPPORTED_CAPABILITY,
                    requiredCapabilities,
                    "the router must offer 4-byte ASNs, and ADD-PATH for IPv4 or IPv6 unicast");
        } else {
            state = State.OPEN_CONFIRM;
            encoding = routerOpen.negotiateEncoding(ownOpen);
            // A short hold time is for the router to detect a hung node. The node keeps its own, because BIRD 2 sends
            // nothing for seconds while it scans a full kernel table, and a reset would bring the leaks back.
            setIdleTimeouts(HOLD_SECONDS, holdSeconds / 3);
            sendKeepalive();
        }
    }

    @Override
    protected LeakInspector createInspector() {
        return router.createInspector(asn);
    }

    @Override
    protected boolean takesRejections() {
        return receivesVerdicts();
    }

    @Override
    protected int countMissingTokens() {
        return router.getStatus().missingTokenCount();
    }

    @Override
    protected boolean awaitsEndOfRib() {
        return candidates != null && candidates.returnedRoutes.awaitsEndOfRib();
    }

    private boolean sendsCandidates() {
        return (routerOpen.addPathSendFamilies & routerOpen.families) != 0;
    }

    private boolean receivesVerdicts() {
        return (routerOpen.addPathReceiveFamilies & routerOpen.families) != 0;
    }

    private void establishSession() {
        state = State.ESTABLISHED;
        markEstablished("established; sends candidate routes: " + sendsCandidates() + ", receives verdicts: "
                + receivesVerdicts());
        if (sendsCandidates()) {
            needsRefresh = !routerOpen.sendsEndOfRib && routerOpen.hasEnhancedRouteRefresh && receivesVerdicts();
            int awaitedFamilies = routerOpen.sendsEndOfRib || needsRefresh ? routerOpen.families : 0;
            candidates = new CandidateRoutes(asn, routerOpen.routerId, awaitedFamilies, this, router);
            updateHandler =
                    new UpdateHandler(candidates, encoding, asn, getContext().loop().parser);
            router.setCandidateSession(this, candidates);
            startFirstTable();
        }
        if (receivesVerdicts()) {
            VerdictSender sender =
                    new VerdictSender(this, routerOpen, new NextHops(Objects.requireNonNull(ownAddress), address));
            if (routerOpen.isRestarting) {
                sender.writeEndOfRib(Family.ALL_MASK);
                sender.flush();
            }
            if (sender.isStrict) {
                moveSocket();
            }
            router.setVerdictSession(this, sender);
        }
    }

    /**
     * A router without graceful restart sends no End-of-RIB, but marks the end of a refresh. The request follows its first
     * UPDATE, because BIRD ignores one that arrives before it has begun to send.
     */
    private void requestFirstRefresh() {
        if (needsRefresh) {
            needsRefresh = false;
            requestRefresh(routerOpen.families);
        }
    }

    private void requestRefresh(int families) {
        ByteWriter message = new ByteWriter();
        for (Family family : Family.values()) {
            if (family.isIn(families)) {
                RouteRefresh.writeMessage(message, family, RouteRefresh.REQUEST);
            }
        }
        getChannel().writeAndFlush(message.copyToBuffer());
    }

    private void handleRouteRefresh() {
        int afi = body.readUnsignedShort();
        int subtype = body.readUnsignedByte();
        Family family = Family.find(afi, body.readUnsignedByte());
        if (family == null) {
            return;
        }
        if (subtype == RouteRefresh.REQUEST) {
            router.resendRoutes(family);
        } else if (subtype == RouteRefresh.BEGIN && candidates != null) {
            candidates.beginRefresh(family);
        } else if (subtype == RouteRefresh.END && candidates != null) {
            candidates.endRefresh(family);
        }
    }

    private void sendKeepalive() {
        ByteWriter message = new ByteWriter();
        MessageHeader.finishMessage(message, MessageHeader.startMessage(message, MessageHeader.KEEPALIVE));
        getChannel().writeAndFlush(message.copyToBuffer());
    }

    @Override
    protected void onIdle(IdleState idleState) {
        if (idleState == IdleState.READER_IDLE) {
            failSession(Notification.HOLD_TIMER_EXPIRED, "the hold timer expired");
        } else if (getChannel().isWritable()) {
            sendKeepalive();
        }
    }

    @Override
    protected void onBurstEnd() {
        router.sendQueuedRoutes();
    }

    @Override
    protected void onMalformedStream(String cause) {
        failSession(Notification.MALFORMED_UPDATE, cause);
    }

    @Override
    protected void onResourceLimit(String cause) {
        failSession(Notification.OUT_OF_RESOURCES, cause);
    }

    @Override
    protected void onRouteLimit(String cause) {
        failSession(Notification.TOO_MANY_PREFIXES, cause);
    }

    void resetSession(String cause) {
        failSession(Notification.ADMINISTRATIVE_RESET, cause);
    }

    private void failSession(Notification notification, String cause) {
        failSession(notification, new ByteWriter(), cause);
    }

    private void failSession(Notification notification, ByteWriter data, String cause) {
        endSession(cause, notification.encodeMessage(data));
    }

    @Override
    protected void onSessionEnd() {
        router.removeSession(this);
    }
}
