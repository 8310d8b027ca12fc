package org.hopproof.daemon;

import java.io.Closeable;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.concurrent.locks.LockSupport;
import org.hopproof.core.BadInputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The Unix socket through which {@code hopproof reload} has a running node read its configuration again. It stands in for
 * SIGHUP, which Java has no supported way to receive, and unlike a signal it returns the outcome. A connection is the request,
 * and the file's permissions are the authorization. The reply is {@link #SUCCESS} or {@link #FAILURE}, followed by a message.
 */
public final class ReloadSocket implements Closeable {
    /** Applies the configuration file, and returns a message for the operator. */
    @FunctionalInterface
    public interface Handler {
        String reloadConfig() throws IOException;
    }

    private static final Logger LOG = LoggerFactory.getLogger(ReloadSocket.class);
    private static final String SUCCESS = "+";
    private static final String FAILURE = "-";
    private static final long RETRY_DELAY_NANOS = 100_000_000;

    private final Path file;
    private final ServerSocketChannel server;

    private ReloadSocket(Path file, ServerSocketChannel server) {
        this.file = file;
        this.server = server;
    }

    private static Path resolveFile(Path configFile) {
        return Path.of(configFile + ".sock");
    }

    /** The caller must be the one node that runs from {@code configFile}, since the socket of an earlier one is replaced. */
    public static ReloadSocket start(Path configFile, Handler handler) throws IOException {
        ReloadSocket socket =
                new ReloadSocket(resolveFile(configFile), ServerSocketChannel.open(StandardProtocolFamily.UNIX));
        try {
            Files.deleteIfExists(socket.file);
            socket.server.bind(UnixDomainSocketAddress.of(socket.file));
            Files.setPosixFilePermissions(socket.file, PosixFilePermissions.fromString("rw-------"));
        } catch (IOException e) {
            socket.server.close();
            throw new IOException("cannot listen on " + socket.file + ": " + e.getMessage(), e);
        }
        Thread thread = new Thread(() -> socket.serveRequests(handler), "reload");
        thread.setDaemon(true);
        thread.start();
        return socket;
    }

    private void serveRequests(Handler handler) {
        while (server.isOpen()) {
            try (SocketChannel client = server.accept()) {
                client.write(ByteBuffer.wrap(runHandler(handler).getBytes(StandardCharsets.UTF_8)));
            } catch (IOException e) {
                LOG.debug("a reload request failed", e);
                // Without a free file descriptor, each accept fails at once.
                LockSupport.parkNanos(RETRY_DELAY_NANOS);
            }
        }
    }

    private static String runHandler(Handler handler) {
        try {
            String message = handler.reloadConfig();
            LOG.info("{}", message);
            return SUCCESS + message;
        } catch (IOException | RuntimeException e) {
            LOG.warn("the reload failed: {}", e.getMessage());
            return FAILURE + e.getMessage();
        }
    }

    /** Has the node of {@code configFile} reload, and returns its message. Throws {@link BadInputException} if it refuses. */
    public static String requestReload(Path configFile) throws IOException {
        Path file = resolveFile(configFile);
        String reply;
        try (SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(file))) {
            reply = new String(Channels.newInputStream(channel).readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new IOException("cannot reach the node at " + file + ": " + e.getMessage(), e);
        }
        if (reply.isEmpty()) {
            throw new IOException("the node at " + file + " stopped during the reload");
        }
        if (!reply.startsWith(SUCCESS)) {
            throw new BadInputException(reply.substring(FAILURE.length()));
        }
        return reply.substring(SUCCESS.length());
    }

    @Override
    public void close() throws IOException {
        server.close();
        Files.deleteIfExists(file);
    }
}
