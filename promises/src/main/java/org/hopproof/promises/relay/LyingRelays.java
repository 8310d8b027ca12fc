package org.hopproof.promises.relay;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;

/**
 * Makes every relay of a federation on loopback lie about the log. A proxy has the relay's published port, and the relay the
 * next one. The proxy ends the hosts' log connections with the keys in the federation's directory, and forwards all others.
 */
public final class LyingRelays {
    private static final String SERVER_NAME = "log.hopproof.invalid";
    private static final int TLS_HEADER_LENGTH = 5;
    private static final int MAX_DELAY_MS = 4000;
    private static final int OK_CODE = 0;

    /** {@code code} is a request's method or a response's code. */
    @SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
    private record Frame(int version, int requestId, int code, byte[] payload) {
        static Frame readFrom(InputStream stream) throws IOException {
            DataInputStream input = new DataInputStream(stream);
            byte[] payload = new byte[input.readInt()];
            Frame frame = new Frame(input.readByte(), input.readInt(), input.readByte(), payload);
            input.readFully(payload);
            return frame;
        }

        void writeTo(Socket socket, byte[] newPayload) throws IOException {
            socket.getOutputStream()
                    .write(ByteBuffer.allocate(10 + newPayload.length)
                            .putInt(newPayload.length)
                            .put((byte) version)
                            .putInt(requestId)
                            .put((byte) code)
                            .put(newPayload)
                            .array());
        }
    }

    private interface Forwarding {
        void run() throws IOException, InterruptedException;
    }

    private final Random random = new Random();
    private final Forger forger = new Forger(random);
    private final Set<Lie> toldLies = ConcurrentHashMap.newKeySet();
    private final Path federationDirectory;
    private final FederationKeys keys;
    private final Consumer<String> lieListener;
    private volatile Lie lie = Lie.NONE;

    /** {@code lieListener} gets the name of each lie when that first affects a response. */
    public LyingRelays(Path federationDirectory, Consumer<String> lieListener)
            throws IOException, GeneralSecurityException {
        this.federationDirectory = federationDirectory;
        this.lieListener = lieListener;
        keys = new FederationKeys(federationDirectory);
    }

    public void setLie(String name) {
        lie = Lie.valueOf(name.toUpperCase(Locale.ROOT));
    }

    public void startProxies() throws IOException {
        for (int machine = 0; Files.isDirectory(federationDirectory.resolve("machine-" + machine)); machine++) {
            Path relay = federationDirectory.resolve("machine-" + machine + "/relay");
            if (Files.exists(relay)) {
                String address = new TomlMapper()
                        .readTree(relay.resolve("relay.toml").toFile())
                        .required("listen")
                        .asText();
                int relayPort = Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
                ServerSocket listener = new ServerSocket(relayPort - 1, 0, InetAddress.getLoopbackAddress());
                startThread(() -> {
                    while (true) {
                        Socket host = listener.accept();
                        startThread(() -> forwardConnection(host, relay, relayPort), host);
                    }
                });
            }
        }
    }

    /** Closes {@code sockets} when {@code forwarding} ends. */
    private static void startThread(Forwarding forwarding, Socket... sockets) {
        Thread thread = new Thread(() -> {
            try {
                try {
                    forwarding.run();
                } finally {
                    for (Socket socket : sockets) {
                        socket.close();
                    }
                }
            } catch (IOException | InterruptedException e) {
                // One end has closed the connection.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private void forwardConnection(Socket host, Path relayDirectory, int relayPort)
            throws IOException, InterruptedException {
        DataInputStream input = new DataInputStream(host.getInputStream());
        byte[] header = new byte[TLS_HEADER_LENGTH];
        input.readFully(header);
        byte[] hello = Arrays.copyOf(
                header, TLS_HEADER_LENGTH + ByteBuffer.wrap(header).getChar(3));
        input.readFully(hello, TLS_HEADER_LENGTH, hello.length - TLS_HEADER_LENGTH);
        try (Socket relay = new Socket(InetAddress.getLoopbackAddress(), relayPort)) {
            host.setTcpNoDelay(true);
            relay.setTcpNoDelay(true);
            if (!new String(hello, ISO_8859_1).contains(SERVER_NAME)) {
                relay.getOutputStream().write(hello);
                startThread(() -> input.transferTo(relay.getOutputStream()), host, relay);
                relay.getInputStream().transferTo(host.getOutputStream());
                return;
            }
            SSLSocket hostTls = (SSLSocket) keys.getContext(relayDirectory)
                    .getSocketFactory()
                    .createSocket(host, new ByteArrayInputStream(hello), true);
            hostTls.setNeedClientAuth(true);
            Path hostDirectory = keys.getDirectory(
                    hostTls.getSession().getPeerCertificates()[0].getPublicKey());
            SSLSocket relayTls = (SSLSocket)
                    keys.getContext(hostDirectory).getSocketFactory().createSocket(relay, null, relayPort, true);
            SSLParameters parameters = relayTls.getSSLParameters();
            parameters.setServerNames(List.of(new SNIHostName(SERVER_NAME)));
            relayTls.setSSLParameters(parameters);
            Map<Integer, Frame> requests = new ConcurrentHashMap<>();
            startThread(() -> forwardRequests(hostTls, relayTls, requests), host, relay);
            forwardResponses(relayTls, hostTls, hostDirectory.toString(), requests);
        }
    }

    private static void forwardRequests(Socket host, Socket relay, Map<Integer, Frame> requests) throws IOException {
        while (true) {
            Frame request = Frame.readFrom(host.getInputStream());
            requests.put(request.requestId, request);
            request.writeTo(relay, request.payload);
        }
    }

    private void forwardResponses(Socket relay, Socket host, String hostName, Map<Integer, Frame> requests)
            throws IOException, InterruptedException {
        while (true) {
            Frame response = Frame.readFrom(relay.getInputStream());
            Frame request = response.code == OK_CODE ? requests.remove(response.requestId) : null;
            Lie current = lie;
            byte[] truth = response.payload;
            byte[] payload = request == null
                    ? truth
                    : forger.forgeResponse(current, hostName, request.code, request.payload, truth);
            if ((current == Lie.DROP || current == Lie.DELAY || !Arrays.equals(payload, truth))
                    && toldLies.add(current)) {
                lieListener.accept(current.name().toLowerCase(Locale.ROOT));
            }
            if (current == Lie.DELAY) {
                Thread.sleep(random.nextInt(MAX_DELAY_MS));
            }
            if (current != Lie.DROP) {
                response.writeTo(host, payload);
            }
        }
    }
}
