package org.hopproof.promises.client;

import static org.hopproof.promises.client.Tasks.getTimeMs;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import org.hopproof.promises.client.StreamCodec.Update;
import org.hopproof.promises.history.Event;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Topology;
import org.jspecify.annotations.Nullable;

/** A router's session on one host. One thread reads the connection and one writes it, so that a silent host blocks no sender. */
final class Router {
    private static final int FAILOVER_TIMEOUT_MS = 600;
    private static final int OVERDUE_MS = 50;
    private static final int SOCKET_TIMEOUT_MS = 2000;
    private static final int RESULT_TIMEOUT_MS = 10_000;

    private final Profile profile;
    private final Function<List<Integer>, List<Integer>> tokenSource;
    private final Consumer<Event> history;
    private final List<List<Integer>> routes;
    private final Map<Integer, Update> pendingUpdates = new LinkedHashMap<>();
    private final ByteArrayOutputStream unsentFrames = new ByteArrayOutputStream();
    private @Nullable OutputStream output;
    private int nextRequestId;
    private long overdueEndMs;
    private volatile long lastFrameMs = getTimeMs();
    private volatile boolean hasServingFlag;

    Router(Profile profile, Function<List<Integer>, List<Integer>> tokenSource, Consumer<Event> history) {
        this.profile = profile;
        this.tokenSource = tokenSource;
        this.history = history;
        routes = Topology.listRoutes(profile.host().asn());
    }

    boolean isServing() {
        return hasServingFlag && getSilenceMs() < FAILOVER_TIMEOUT_MS;
    }

    long getSilenceMs() {
        return getTimeMs() - lastFrameMs;
    }

    synchronized void sendUpdate(Update update) {
        if (output == null) {
            recordFailure(update, Result.DISCONNECTED);
            return;
        }
        int routeId = update.request() == Request.ANNOUNCE ? routes.indexOf(update.path()) : nextRequestId;
        pendingUpdates.put(nextRequestId, update);
        unsentFrames.writeBytes(StreamCodec.encodeRequest(nextRequestId++, routeId, update));
        notifyAll();
    }

    /** Announces a random one of the watched routes again, unchanged. */
    synchronized void repeatAnnouncement(Random random) {
        if (output != null && !routes.isEmpty()) {
            announceRoute(routes.get(random.nextInt(routes.size())));
        }
    }

    /** Returns the unanswered updates that have become overdue since the last call, as repetitions. */
    synchronized List<Update> takeOverdueUpdates() {
        long startMs = overdueEndMs;
        overdueEndMs = getTimeMs() - OVERDUE_MS;
        return pendingUpdates.values().stream()
                .filter(update -> update.request() == Request.VERIFY
                        && update.sentMs() >= startMs
                        && update.sentMs() < overdueEndMs)
                .map(update -> new Update(
                        Request.REPEAT, update.path(), update.communities(), update.returnsProofs(), getTimeMs()))
                .toList();
    }

    /** Waits for unsent frames, and writes them. */
    void writeFrames() throws InterruptedException {
        OutputStream destination;
        byte[] frames;
        synchronized (this) {
            while (output == null || unsentFrames.size() == 0) {
                wait();
            }
            destination = output;
            frames = unsentFrames.toByteArray();
            unsentFrames.reset();
        }
        try {
            destination.write(frames);
        } catch (IOException e) {
            hasServingFlag = false;
        }
    }

    /** Connects, announces every route, and records results until the connection ends or the thread is interrupted. */
    void runConnection() {
        try (Socket socket = new Socket()) {
            socket.connect(profile.streamAddress(), SOCKET_TIMEOUT_MS);
            socket.setSoTimeout(SOCKET_TIMEOUT_MS);
            socket.setTcpNoDelay(true);
            Socket tlsSocket = profile.tls().getSocketFactory().createSocket(socket, null, socket.getPort(), false);
            OutputStream tlsOutput = tlsSocket.getOutputStream();
            tlsOutput.write(StreamCodec.encodeHello());
            tlsOutput.write(StreamCodec.encodeOpen(profile.host().asn(), profile.credential()));
            announceRoutes(tlsOutput);
            DataInputStream input = new DataInputStream(new BufferedInputStream(tlsSocket.getInputStream()));
            while (!Thread.currentThread().isInterrupted()) {
                int header = input.readInt();
                byte[] body = new byte[header & 0xff_ffff];
                input.readFully(body);
                lastFrameMs = getTimeMs();
                handleFrame(header >>> 24, ByteBuffer.wrap(body));
            }
        } catch (IOException e) {
            hasServingFlag = false;
        } finally {
            endSession();
        }
    }

    private synchronized void announceRoutes(OutputStream tlsOutput) {
        output = tlsOutput;
        nextRequestId = 0;
        routes.forEach(this::announceRoute);
    }

    private void announceRoute(List<Integer> path) {
        sendUpdate(new Update(Request.ANNOUNCE, path, tokenSource.apply(path), false, getTimeMs()));
    }

    private synchronized void endSession() {
        if (output != null) {
            output = null;
            unsentFrames.reset();
            pendingUpdates.values().forEach(update -> recordFailure(update, Result.DISCONNECTED));
            pendingUpdates.clear();
            history.accept(new Event.Disconnect(profile.host(), lastFrameMs));
        }
    }

    private synchronized void handleFrame(int type, ByteBuffer body) throws IOException {
        switch (type) {
            case StreamCodec.HEARTBEAT -> {
                hasServingFlag = (body.get() & 1) != 0;
                expireUpdates();
            }
            case StreamCodec.RESULT, StreamCodec.ROUTE_RESULT -> {
                Update update = pendingUpdates.remove(body.getInt(4));
                body.position(type == StreamCodec.RESULT ? 8 : 16);
                if (update == null) {
                    recordFailure(createPush(List.of()), Result.PROTOCOL_ERROR);
                } else {
                    history.accept(StreamCodec.decodeResult(body, profile.host(), update, lastFrameMs));
                }
            }
            case StreamCodec.VERDICT_CHANGE -> {
                Update push = createPush(routes.get(Math.toIntExact(body.getLong(4))));
                history.accept(StreamCodec.decodeResult(body.position(12), profile.host(), push, lastFrameMs));
            }
            case StreamCodec.DENIED, StreamCodec.ERROR -> throw new IOException("the host sent the frame type " + type);
            default -> {}
        }
    }

    private Update createPush(List<Integer> path) {
        return new Update(Request.PUSH, path, List.of(), false, lastFrameMs);
    }

    private void expireUpdates() {
        for (Map.Entry<Integer, Update> entry : new ArrayList<>(pendingUpdates.entrySet())) {
            if (lastFrameMs - entry.getValue().sentMs() > RESULT_TIMEOUT_MS) {
                recordFailure(entry.getValue(), Result.PROTOCOL_ERROR);
                pendingUpdates.remove(entry.getKey());
            }
        }
    }

    private void recordFailure(Update update, String reason) {
        history.accept(new Result(
                update.request(),
                profile.host(),
                update.path(),
                update.sentMs(),
                getTimeMs(),
                Event.Verdict.REFUSED,
                reason,
                false,
                false,
                List.of(),
                List.of()));
    }
}
