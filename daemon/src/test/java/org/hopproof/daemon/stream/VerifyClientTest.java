package org.hopproof.daemon.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.net.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class VerifyClientTest {
    private final StreamFixture fixture = new StreamFixture(StreamLimits.DEFAULT);

    VerifyClientTest() throws IOException {}

    @AfterEach
    void closeFixture() {
        fixture.close();
    }

    private ClientProfile createProfile(int asn, String credential) {
        Address address = fixture.server.getAddress();
        return new ClientProfile(asn, address, address, StreamFixture.IDENTITY.getFingerprint(), credential);
    }

    private CompletableFuture<Result> verifyPath(VerifyClient client, int asn, String credential, int neighbor) {
        return client.verify(createProfile(asn, credential), Update.of(Role.UNSPECIFIED, neighbor), false);
    }

    @Test
    void usesTheCredentialOfEachRequest() {
        try (VerifyClient client = new VerifyClient()) {
            client.openSession(createProfile(1, "secret-1")).join();
            for (int count = 0; count <= StreamLimits.DEFAULT.maxDeniedCount(); count++) {
                assertThat(verifyPath(client, 2, "wrong", 10).join().verdict).isEqualTo(Verdict.REFUSED);
                assertThat(verifyPath(client, 2, "secret-2", 10).join().verdict).isNotEqualTo(Verdict.REFUSED);
            }
        }
    }

    @Test
    void closesInTheCallbackOfARequest() throws Exception {
        VerifyClient client = new VerifyClient();
        CompletableFuture<Result> pending = verifyPath(client, 1, "secret-1", ScriptedVerifier.SILENT_ASN);
        Thread caller = Thread.currentThread();
        Thread callbackThread = caller;
        // A callback runs on the caller if its result has arrived already.
        while (callbackThread.equals(caller)) {
            callbackThread = verifyPath(client, 1, "secret-1", 10)
                    .thenApply(result -> {
                        if (!Thread.currentThread().equals(caller)) {
                            client.close();
                        }
                        return Thread.currentThread();
                    })
                    .get(60, TimeUnit.SECONDS);
        }
        assertThat(pending.get(60, TimeUnit.SECONDS).reason).isEqualTo(Reason.UNREACHABLE);
        callbackThread.join(TimeUnit.SECONDS.toMillis(60));
        assertThat(callbackThread.isAlive()).isFalse();
        client.close();
    }

    @Test
    void closesTwoClientsInTheCallbacksOfBoth() throws Exception {
        List<VerifyClient> clients = List.of(new VerifyClient(), new VerifyClient());
        Phaser barrier = new Phaser(clients.size());
        Thread caller = Thread.currentThread();
        List<CompletableFuture<Boolean>> callbacks = new ArrayList<>();
        for (VerifyClient client : clients) {
            CompletableFuture<Boolean> callback;
            // A callback runs on the caller if its result has arrived already.
            do {
                callback = verifyPath(client, 1, "secret-1", 10).thenApply(result -> {
                    boolean isOnEventLoop = !Thread.currentThread().equals(caller);
                    if (isOnEventLoop) {
                        barrier.arriveAndAwaitAdvance();
                        clients.forEach(VerifyClient::close);
                    }
                    return isOnEventLoop;
                });
            } while (!callback.getNow(true));
            callbacks.add(callback);
        }
        assertThat(callbacks).allSatisfy(callback -> assertThat(callback).succeedsWithin(60, TimeUnit.SECONDS));
        clients.forEach(VerifyClient::close);
    }

    @Test
    void completesARequestThatIsMadeWhileOrAfterItCloses() throws Exception {
        VerifyClient client = new VerifyClient();
        client.openSession(createProfile(1, "secret-1")).join();
        // The first request has no result until the client closes, so the second is made during that.
        CompletableFuture<Result> second = verifyPath(client, 1, "secret-1", ScriptedVerifier.SILENT_ASN)
                .thenCompose(first -> verifyPath(client, 1, "secret-1", ScriptedVerifier.SILENT_ASN));
        client.close();
        assertThat(second.get(60, TimeUnit.SECONDS).reason).isEqualTo(Reason.UNREACHABLE);
        assertThat(verifyPath(client, 1, "secret-1", 10).join().detail).isEqualTo("the client is closed");
        assertThatThrownBy(
                        () -> client.openSession(createProfile(1, "secret-1")).join())
                .hasCauseInstanceOf(IOException.class);
        client.close();
    }
}
