package org.hopproof.net;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.nio.NioChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.UnixChannel;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import jdk.net.ExtendedSocketOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux socket options that keep a burst on a quiet connection from waiting a round trip for a window, or that
 * detect a lost peer. The former do nothing on other systems, or where the kernel refuses them.
 * journal/questioning.md has the measurements.
 */
public final class SocketTuning {
    static final int INITIAL_RECEIVE_WINDOW = 2 << 20;

    private static final Logger LOGGER = LoggerFactory.getLogger(SocketTuning.class);
    private static final int NAME_LENGTH = 16;
    private static final ChannelOption<Integer> SO_RCVLOWAT = new IntegerUnixChannelOption("SO_RCVLOWAT", 1, 18);
    private static final ChannelOption<ByteBuffer> TCP_CONGESTION =
            new RawUnixChannelOption("TCP_CONGESTION", 6, 13, NAME_LENGTH);

    private static final ChannelOption<Integer> TCP_KEEPIDLE = Epoll.isAvailable()
            ? EpollChannelOption.TCP_KEEPIDLE
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPIDLE);
    private static final ChannelOption<Integer> TCP_KEEPINTVL = Epoll.isAvailable()
            ? EpollChannelOption.TCP_KEEPINTVL
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPINTERVAL);
    private static final ChannelOption<Integer> TCP_KEEPCNT = Epoll.isAvailable()
            ? EpollChannelOption.TCP_KEEPCNT
            : NioChannelOption.of(ExtendedSocketOptions.TCP_KEEPCOUNT);

    /** A process without privileges may be refused the first, but never the second. */
    private static final List<String> LOSS_BASED_ALGORITHMS = List.of("cubic", "reno");

    private SocketTuning() {}

    /**
     * Replaces BBR, which cuts the congestion window to 4 packets for over a round trip every 10 s. Call it before the
     * socket connects or listens; accepted sockets inherit the choice.
     */
    public static void replaceBbr(Channel channel) {
        for (String name : LOSS_BASED_ALGORITHMS) {
            if (getCongestionControl(channel).startsWith("bbr")) {
                setCongestionControl(channel, name);
            }
        }
    }

    /**
     * Selects BBR for a connection that carries bulk transfers over a long round trip. At 0.1% packet loss, a loss-based
     * algorithm sends only about 50 KB in each round trip. See journal/bundle-distribution.md.
     */
    public static void selectBbr(Channel channel) {
        setCongestionControl(channel, "bbr");
    }

    private static void setCongestionControl(Channel channel, String name) {
        try {
            channel.config()
                    .setOption(TCP_CONGESTION, ByteBuffer.wrap(Arrays.copyOf(name.getBytes(US_ASCII), NAME_LENGTH)));
        } catch (ChannelException e) {
            LOGGER.debug("cannot set TCP_CONGESTION to {}: {}", name, e.toString());
        }
    }

    /**
     * Closes a connection within 30 s after its peer has lost its state or its link, for a protocol that has no
     * heartbeat. The kernel's default is over 2 hours.
     */
    public static void shortenKeepalive(Channel channel) {
        Map.of(TCP_KEEPIDLE, 10, TCP_KEEPINTVL, 5, TCP_KEEPCNT, 4).forEach(channel.config()::setOption);
    }

    /** Returns the name of the socket's algorithm, or an empty string without the native transport. */
    static String getCongestionControl(Channel channel) {
        return channel instanceof UnixChannel
                ? US_ASCII.decode(channel.config().getOption(TCP_CONGESTION))
                        .toString()
                        .trim()
                : "";
    }

    /**
     * Lets the peer send {@link #INITIAL_RECEIVE_WINDOW} bytes at once. Call it before the socket connects, or on an accepted one.
     * The kernel grows the buffer to hold a low-water mark, and does not shrink it again. {@code SO_RCVBUF} would turn autotuning
     * off, and is limited to 208 KiB on most systems.
     */
    public static void enlargeReceiveWindow(Channel channel) {
        try {
            channel.config().setOption(SO_RCVLOWAT, INITIAL_RECEIVE_WINDOW);
        } catch (ChannelException e) {
            LOGGER.debug("cannot set SO_RCVLOWAT to {}: {}", INITIAL_RECEIVE_WINDOW, e.toString());
            return;
        }
        channel.config().setOption(SO_RCVLOWAT, 1);
    }
}
