package org.hopproof.gateway.bgp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.timeout.IdleState;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.bgp.message.ByteReader;
import org.hopproof.gateway.bgp.message.ByteWriter;
import org.hopproof.gateway.bgp.message.Family;
import org.hopproof.gateway.bgp.message.MalformedMessageException;
import org.hopproof.gateway.bgp.message.MessageHeader;
import org.hopproof.gateway.bgp.message.OpenMessage;
import org.hopproof.gateway.bgp.message.UpdateEncoding;
import org.hopproof.gateway.bgp.message.UpdateParser;
import org.hopproof.gateway.router.RouterConnection;
import org.hopproof.node.verifier.Verifier;
import org.jspecify.annotations.Nullable;

/**
 * The passive end of one iBGP session (RFC 4271). The router's ADD-PATH capability decides its function: with "send" it
 * carries candidate routes, with "receive" it gets them back with their verdicts.
 *
 * <p>Runs on the verifier's event loop only.
 */
final class BgpSession extends RouterConnection {
    private static final int HOLD_SECONDS = 30;
    private static final int MIN_HOLD_SECONDS = 3;

    /** 192.0.0.8, the dummy address of RFC 7600, which no router has as its own identifier. */
    private static final int ROUTER_ID = 0xC0000008;

    private enum State {
        OPEN_SENT,
        OPEN_CONFIRM,
        ESTABLISHED
    }

    private final int asn;
    private final Verifier verifier;
    private final RouterState router;
    private final OpenMessage ownOpen = new OpenMessage();
    private final UpdateParser parser = new UpdateParser();
    private final ByteReader body = new ByteReader();
    private State state = State.OPEN_SENT;
    private OpenMessage routerOpen = new OpenMessage();
    private UpdateEncoding encoding = new UpdateEncoding(true, 0, true);
    private @Nullable CandidateRoutes routes;

    BgpSession(BgpSettings settings, InetAddress address, Verifier verifier, RouterState router) {
        super("BGP", address, MessageHeader.LENGTH, settings);
        this.verifier = verifier;
        this.router = router;
        asn = Asn.fromLong(settings.asn());
        Long sessionAsn = settings.sessionAsn();
        ownOpen.asn = sessionAsn == null ? asn : Asn.fromLong(sessionAsn);
        ownOpen.holdSeconds = HOLD_SECONDS;
        ownOpen.routerId = ROUTER_ID;
        ownOpen.hasFourByteAsns = true;
        ownOpen.hasExtendedMessages = true;
        ownOpen.hasExtendedNextHops = true;
        ownOpen.families = Family.ALL_MASK;
        ownOpen.addPathSendFamilies = Family.ALL_MASK;
        ownOpen.addPathReceiveFamilies = Family.ALL_MASK;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        context.pipeline().addFirst(new IdleStateHandler(HOLD_SECONDS, 0, 0));
        ByteWriter message = new ByteWriter();
        ownOpen.write(message);
        context.writeAndFlush(message.copyToBuffer());
    }

    @Override
    protected int getMessageLength(ByteBuf header) {
        int length = header.getUnsignedShort(header.readerIndex() + MessageHeader.MARKER_LENGTH);
        if (length < MessageHeader.LENGTH
                || (length > MessageHeader.MAX_MESSAGE_LENGTH && !routerOpen.hasExtendedMessages)) {
            throw new MalformedMessageException("BGP message length " + length + " is outside the negotiated range");
        }
        return length;
    }

    @Override
    protected void onMessage(ByteReader message) {
        int type = MessageHeader.readMessage(message, body);
        if (type == MessageHeader.UPDATE && state == State.ESTABLISHED) {
            handleUpdate();
        } else if (type == MessageHeader.KEEPALIVE && state != State.OPEN_SENT) {
            if (state == State.OPEN_CONFIRM) {
                establishSession();
            }
        } else if (type == MessageHeader.OPEN && state == State.OPEN_SENT) {
            handleOpen();
        } else if (type == MessageHeader.ROUTE_REFRESH && state == State.ESTABLISHED) {
            router.resendRoutes();
        } else if (type == MessageHeader.NOTIFICATION) {
            endSession(
                    "the router sent error code " + body.readUnsignedByte() + ", subcode " + body.readUnsignedByte(),
                    Unpooled.EMPTY_BUFFER);
        } else {
            failSession(Notification.UNEXPECTED_MESSAGE, "message type " + type + " is unexpected in state " + state);
        }
    }

    private void handleOpen() {
        try {
            routerOpen = OpenMessage.parse(body);
        } catch (MalformedMessageException e) {
            failSession(Notification.MALFORMED_OPEN, "malformed OPEN: " + e.getMessage());
            return;
        }
        int holdSeconds = Math.min(routerOpen.holdSeconds, HOLD_SECONDS);
        if (routerOpen.version != OpenMessage.VERSION) {
            failSession(Notification.UNSUPPORTED_VERSION, "BGP version " + routerOpen.version + " is not 4");
        } else if (routerOpen.asn != ownOpen.asn) {
            failSession(
                    Notification.BAD_PEER_AS,
                    "the router is in " + Asn.format(routerOpen.asn) + "; expected iBGP in " + Asn.format(ownOpen.asn));
        } else if (routerOpen.routerId == 0 || routerOpen.routerId == ROUTER_ID) {
            failSession(
                    Notification.BAD_IDENTIFIER,
                    "router id " + NetUtil.intToIpAddress(routerOpen.routerId) + " is reserved");
        } else if (holdSeconds > 0 && holdSeconds < MIN_HOLD_SECONDS) {
            failSession(Notification.UNACCEPTABLE_HOLD_TIME, "hold time " + holdSeconds + " s is less than 3 s");
        } else if (!routerOpen.hasFourByteAsns || (!sendsCandidates() && !receivesVerdicts())) {
            failSession(
                    Notification.UNSUPPORTED_CAPABILITY,
                    "the router must offer 4-byte ASNs, and ADD-PATH for IPv4 or IPv6 unicast");
        } else {
            state = State.OPEN_CONFIRM;
            encoding = routerOpen.negotiateEncoding(ownOpen);
            getChannel()
                    .pipeline()
                    .replace(IdleStateHandler.class, null, new IdleStateHandler(holdSeconds, holdSeconds / 3, 0));
            sendKeepalive();
        }
    }

    private boolean sendsCandidates() {
        return (routerOpen.addPathSendFamilies & routerOpen.families) != 0;
    }

    private boolean receivesVerdicts() {
        return (routerOpen.addPathReceiveFamilies & routerOpen.families) != 0;
    }

    private void establishSession() {
        state = State.ESTABLISHED;
        logEvent("established; sends candidate routes: " + sendsCandidates() + ", receives verdicts: "
                + receivesVerdicts());
        if (sendsCandidates()) {
            routes = new CandidateRoutes(asn, routerOpen.routerId, verifier, this);
            router.setCandidateSession(this, routes);
        }
        if (receivesVerdicts()) {
            router.setVerdictSession(this, new VerdictSender(getChannel(), routerOpen));
        }
    }

    private void handleUpdate() {
        try {
            parser.parseUpdate(body, encoding);
        } catch (MalformedMessageException e) {
            failSession(Notification.MALFORMED_UPDATE, "malformed UPDATE: " + e.getMessage());
            return;
        }
        if (parser.getAttributeError() != null) {
            logWarning("treating the routes of an UPDATE as withdrawn: " + parser.getAttributeError());
        }
        if (routes != null) {
            routes.applyUpdate(parser);
        } else if (parser.nextAnnouncement()) {
            logWarning("ignoring routes from a session that did not negotiate ADD-PATH send");
        }
    }

    private void sendKeepalive() {
        ByteWriter message = new ByteWriter();
        MessageHeader.finishMessage(message, MessageHeader.startMessage(message, MessageHeader.KEEPALIVE));
        getChannel().writeAndFlush(message.copyToBuffer());
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof IdleStateEvent idle) {
            if (idle.state() == IdleState.READER_IDLE) {
                failSession(Notification.HOLD_TIMER_EXPIRED, "the hold timer expired");
            } else if (context.channel().isWritable()) {
                sendKeepalive();
            }
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        router.sendQueuedRoutes();
    }

    @Override
    protected void onMessagesHandled() {
        router.sendQueuedRoutes();
    }

    @Override
    protected void onMalformedStream(String cause) {
        failSession(Notification.BAD_HEADER, cause);
    }

    @Override
    protected void onRouteLimit(String cause) {
        failSession(Notification.TOO_MANY_PREFIXES, cause);
    }

    void resetSession(String cause) {
        failSession(Notification.ADMINISTRATIVE_RESET, cause);
    }

    private void failSession(Notification notification, String cause) {
        endSession(cause, notification.encodeMessage());
    }

    @Override
    protected void onSessionEnd() {
        router.removeSession(this);
    }
}
