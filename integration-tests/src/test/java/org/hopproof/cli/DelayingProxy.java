package org.hopproof.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A TCP proxy in front of a log replica. It recognizes the write of a record by its size, and can delay it. */
final class DelayingProxy implements AutoCloseable {
    private static final int MIN_RECORD_LENGTH = 2048;

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Void> release = new CompletableFuture<>();
    private final CompletableFuture<Void> delayedWrite = new CompletableFuture<>();
    private final CompletableFuture<Void> lateResponse = new CompletableFuture<>();
    private final ServerSocket listener;
    private final int replicaPort;
    private volatile boolean isDelaying;

    DelayingProxy(int port, int replicaPort) throws IOException {
        this.replicaPort = replicaPort;
        listener = new ServerSocket(port, 0, InetAddress.getLoopbackAddress());
        threads.submit(() -> {
            while (true) {
                Socket client = listener.accept();
                sockets.add(client);
                threads.submit(() -> forwardRequests(client));
            }
        });
    }

    /** Delays each write from now on, with the rest of its connection. The result completes with the first one. */
    CompletableFuture<Void> delayWrites() {
        isDelaying = true;
        return delayedWrite;
    }

    /** Forwards later writes again. The delayed ones keep waiting. */
    void forwardNewWrites() {
        isDelaying = false;
    }

    /** Sends the delayed writes, although their senders are gone. The result completes with the replica's response. */
    CompletableFuture<Void> releaseWrites() {
        release.complete(null);
        return lateResponse;
    }

    private Void forwardRequests(Socket client) throws Exception {
        try (client;
                Socket replica = new Socket(InetAddress.getLoopbackAddress(), replicaPort)) {
            sockets.add(replica);
            client.setTcpNoDelay(true);
            replica.setTcpNoDelay(true);
            CompletableFuture<Void> delay = new CompletableFuture<>();
            threads.submit(() -> forwardResponses(replica, client, delay));
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = client.getInputStream().read(buffer)) >= 0; ) {
                if (isDelaying && length >= MIN_RECORD_LENGTH) {
                    delay.complete(null);
                    delayedWrite.complete(null);
                    release.get();
                    replica.getOutputStream().write(buffer, 0, length);
                    lateResponse.get();
                    break;
                }
                replica.getOutputStream().write(buffer, 0, length);
            }
        }
        return null;
    }

    private Void forwardResponses(Socket replica, Socket client, CompletableFuture<Void> delay) throws IOException {
        try (client) {
            byte[] buffer = new byte[1 << 16];
            for (int length; (length = replica.getInputStream().read(buffer)) >= 0; ) {
                if (!delay.isDone()) {
                    client.getOutputStream().write(buffer, 0, length);
                } else if (release.isDone()) {
                    lateResponse.complete(null);
                }
            }
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
        threads.shutdownNow();
    }
}
