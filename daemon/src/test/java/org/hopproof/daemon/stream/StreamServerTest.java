package org.hopproof.daemon.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.hopproof.net.Polling.waitUntil;

import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.hopproof.daemon.stream.StreamFixture.RawClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The server as a client written from docs/reference/protocol.md sees it. */
class StreamServerTest {
    private static final String UPDATE = "00030418 00000000 00020000 c0000200 0000fbf5 0000fbf4";
    private static final String VERIFY = "03000020 00000007 0000002a " + UPDATE;
    private static final String ANNOUNCE = "04000028 00000007 0000002b 0000000000000009 " + UPDATE;

    private static StreamLimits createLimits(int unauthenticatedCount, int authenticationSeconds, int bufferBytes) {
        return new StreamLimits(4096, unauthenticatedCount, authenticationSeconds, 3, 2, bufferBytes, 600);
    }

    private static String readText(RawClient client, int expectedType) throws IOException {
        RawClient.Frame frame = client.readFrame();
        assertThat(frame.type()).isEqualTo(expectedType);
        return frame.body().toString(UTF_8);
    }

    private static void assertClosed(RawClient client) {
        assertThatThrownBy(client::readFrame)
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(SocketTimeoutException.class);
    }

    @Test
    void answersInTheDocumentedLayoutWhenBytesArriveOneAtATime() throws Exception {
        try (var fixture = new StreamFixture(StreamLimits.DEFAULT);
                var client = fixture.new RawClient()) {
            client.openSession();
            for (byte value : ByteBufUtil.decodeHexDump(VERIFY.replace(" ", ""))) {
                client.sendBytes(new byte[] {value});
            }
            RawClient.Frame frame = client.readFrame();
            assertThat(frame.type()).isEqualTo(0x83);
            String expected = "00000007 0000002a 00000200 0002 0000fbf5 0000fbf4 00000001"
                    + " 11 00000001 00000000 11 00000001 00000000";
            assertThat(ByteBufUtil.hexDump(frame.body())).isEqualTo(expected.replace(" ", ""));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "00090000 00000000 00000000, role 9",
        "00030500 00000000 00000000, ip_version 5",
        "00030001 00000000 00000000, prefix_length 1",
        "80030000 00000000 00000000, flags 128",
        "00030000 00000000 00050000, require 32"
    })
    void refusesAMalformedUpdateAloneAndNamesTheValue(String update, String expectedText) throws Exception {
        try (var fixture = new StreamFixture(StreamLimits.DEFAULT);
                var client = fixture.new RawClient()) {
            client.openSession();
            client.sendHex("03000014 00000007 00000001 " + update + VERIFY);
            assertThat(readText(client, 0x83)).contains(expectedText);
            assertThat(client.readFrame().body().getByte(8)).as("verdict").isZero();
        }
    }

    @ParameterizedTest
    @CsvSource({"01000006 48505253 0000, version 0", "03000006 48505253 0001, HPRS", "47455420 2f204854, exceeds 131072"
    })
    void closesAConnectionWithAMalformedHello(String hello, String expectedText) throws Exception {
        try (var fixture = new StreamFixture(StreamLimits.DEFAULT);
                var client = fixture.new RawClient()) {
            client.sendHex(hello);
            assertThat(readText(client, 0x88)).contains(expectedText);
            assertClosed(client);
        }
    }

    @Test
    void deniesAnotherNetworksCredentialAndClosesAfterRepeatedDenials() throws Exception {
        try (var fixture = new StreamFixture(createLimits(8, 600, 1 << 20));
                var client = fixture.new RawClient()) {
            client.greetServer();
            String openAsNetworkTwo = "02000010 00000007 00000002 7365637265742d31";
            client.sendHex(openAsNetworkTwo + VERIFY);
            assertThat(readText(client, 0x86)).contains("AS2").doesNotContain("secret");
            assertThat(readText(client, 0x83)).contains("not open");
            client.sendHex(openAsNetworkTwo + openAsNetworkTwo);
            readText(client, 0x86);
            readText(client, 0x86);
            assertThat(readText(client, 0x88)).contains("3 sessions were denied");
            assertThat(fixture.verifiers.get(1).getOpenSessionCount()).isZero();
        }
    }

    @Test
    void deniesSessionsPastTheLimit() throws Exception {
        try (var fixture = new StreamFixture(createLimits(8, 600, 1 << 20));
                var client = fixture.new RawClient()) {
            client.openSession();
            client.sendHex("02000010 00000008 00000001 7365637265742d31");
            readText(client, 0x82);
            client.sendHex("02000010 00000009 00000001 7365637265742d31");
            assertThat(readText(client, 0x86)).contains("already has 2 sessions");
        }
    }

    @Test
    void closesAConnectionThatOpensNoSession() throws Exception {
        try (var fixture = new StreamFixture(createLimits(8, 1, 1 << 20));
                var client = fixture.new RawClient()) {
            assertThatThrownBy(() -> {
                        client.sendHex("01000006 48505253 0001");
                        for (int count = 0; count < 3; count++) {
                            client.readFrame();
                        }
                    })
                    .isInstanceOf(IOException.class)
                    .isNotInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void evictsTheOldestUnauthenticatedConnectionAndKeepsAuthenticatedOnes() throws Exception {
        try (var fixture = new StreamFixture(createLimits(1, 600, 1 << 20));
                var router = fixture.new RawClient()) {
            router.openSession();
            try (var idle = fixture.new RawClient()) {
                idle.greetServer();
                try (var lateClient = fixture.new RawClient()) {
                    lateClient.openSession();
                    assertClosed(idle);
                }
            }
            router.sendHex(VERIFY);
            readText(router, 0x83);
        }
    }

    @Test
    void disconnectsAClientThatLeavesTooManyChangesUnread() throws Exception {
        try (var fixture = new StreamFixture(createLimits(8, 600, 1 << 20));
                var client = fixture.new RawClient()) {
            client.openSession();
            client.sendHex(ANNOUNCE);
            readText(client, 0x84);
            waitUntil(() -> fixture.verifiers.get(0).invalidateRoutes(50_000) == 0);
        }
    }

    @Test
    void closesTheConnectionOfASessionThatTheVerifierAborts() throws Exception {
        try (var fixture = new StreamFixture(StreamLimits.DEFAULT);
                var client = fixture.new RawClient()) {
            client.openSession();
            client.sendHex(ANNOUNCE);
            readText(client, 0x84);

            fixture.verifiers.get(0).abortSessions();

            waitUntil(() -> fixture.verifiers.get(0).getOpenSessionCount() == 0);
            assertClosed(client);
        }
    }

    @Test
    void answersEveryRequestOfAClientThatOutrunsTheBufferLimit() throws Exception {
        int requestCount = 100_000;
        StreamLimits limits = createLimits(8, 600, 2 << 20);
        try (var fixture = new StreamFixture(limits);
                var client = fixture.new RawClient()) {
            client.openSession();
            CompletableFuture<Void> sent = CompletableFuture.runAsync(() -> {
                try {
                    client.sendHex(VERIFY.repeat(requestCount));
                } catch (IOException e) {
                    throw new IllegalStateException(e);
                }
            });
            for (int count = 0; count < requestCount; count++) {
                assertThat(client.readFrame().type()).isEqualTo(0x83);
            }
            sent.join();
        }
    }

    @Test
    void answersANewerClientInVersionThreeWithItsFlags() throws Exception {
        try (var fixture = new StreamFixture(StreamLimits.DEFAULT);
                var client = fixture.new RawClient()) {
            client.sendHex("01000006 48505253 0009 02000010 00000007 00000001 7365637265742d31");
            assertThat(ByteBufUtil.hexDump(client.readFrame().body())).isEqualTo("485052530003");
            assertThat(ByteBufUtil.hexDump(client.readFrame().body())).isEqualTo("0000000700");
        }
    }

    @Test
    void boundsTheBuffersOfManyClientsThatNeverReadAndServesOthersMeanwhile() throws Exception {
        int maxBufferBytes = 16 << 20;
        byte[] requests = ByteBufUtil.decodeHexDump(VERIFY.repeat(1000).replace(" ", ""));
        List<RawClient> clients = new ArrayList<>();
        try (var fixture = new StreamFixture(new StreamLimits(4096, 8, 600, 3, 100, maxBufferBytes, 600));
                var router = fixture.new RawClient()) {
            router.openSession();
            for (int count = 0; count < 12; count++) {
                RawClient client = fixture.new RawClient();
                clients.add(client);
                client.openSession();
                new Thread(() -> sendUntilClosed(client, requests)).start();
            }
            // Each client alone may leave 4 MiB unread, which for all would be three times the limit.
            BufferBudget budget = fixture.server.bufferBudget;
            waitUntil(() -> budget.getTotalBytes() > maxBufferBytes / 2);
            for (int count = 0; count < 200; count++) {
                router.sendHex(VERIFY);
                assertThat(router.readFrame().body().getByte(8)).as("verdict").isZero();
                assertThat(budget.getTotalBytes()).isLessThan(maxBufferBytes + (1 << 20));
            }
            for (RawClient client : clients) {
                client.close();
            }
            waitUntil(() ->
                    budget.getTotalBytes() < 1 << 17 && fixture.verifiers.get(0).getOpenSessionCount() == 1);
        }
    }

    private static void sendUntilClosed(RawClient client, byte[] requests) {
        assertThatThrownBy(() -> {
                    while (true) {
                        client.sendBytes(requests);
                    }
                })
                .isInstanceOf(IOException.class);
    }

    @Test
    void closesOnlyTheConnectionWhoseRequestFailedInTheVerifier() throws Exception {
        try (var fixture = new StreamFixture(StreamLimits.DEFAULT);
                var failing = fixture.new RawClient();
                var other = fixture.new RawClient()) {
            failing.openSession();
            other.openSession();
            failing.sendHex(VERIFY.replace("0000fbf5", "%08x".formatted(ScriptedVerifier.FAILING_ASN)));
            assertClosed(failing);
            other.sendHex(VERIFY);
            readText(other, 0x83);
        }
    }

    @Test
    void survivesMutatedStreamsAndReleasesTheirSessions() throws Exception {
        byte[] valid = ByteBufUtil.decodeHexDump(
                (VERIFY + ANNOUNCE + "0500000c 00000007 0000000000000009" + ANNOUNCE + "06000004 00000007" + VERIFY)
                        .replace(" ", ""));
        Random random = new Random(1);
        try (var fixture = new StreamFixture(StreamLimits.DEFAULT)) {
            for (int round = 0; round < 100; round++) {
                byte[] mutated = valid.clone();
                for (int count = 0; count < 3; count++) {
                    mutated[random.nextInt(mutated.length)] ^= (byte) (1 << random.nextInt(8));
                }
                try (var client = fixture.new RawClient()) {
                    client.openSession();
                    client.sendBytes(mutated);
                }
            }
            waitUntil(() -> fixture.verifiers.get(0).getOpenSessionCount() == 0);
            try (var client = fixture.new RawClient()) {
                client.openSession();
                client.sendHex(VERIFY);
                readText(client, 0x83);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"3, 100, 3 connections", "100, 3, 3 sessions"})
    void admitsAnotherCredentialWhenOneHasEveryConnectionOrSession(
            int maxConnectionCount, int maxSessionCount, String expectedText) throws Exception {
        StreamLimits limits = new StreamLimits(maxConnectionCount, 8, 600, 3, maxSessionCount, 1 << 20, 600);
        try (var fixture = new StreamFixture(limits);
                var oldest = fixture.new RawClient();
                var middle = fixture.new RawClient();
                var newest = fixture.new RawClient();
                var excess = fixture.new RawClient();
                var other = fixture.new RawClient()) {
            for (RawClient client : List.of(oldest, middle, newest)) {
                client.openSession();
            }
            excess.greetServer();
            excess.sendHex("02000010 00000007 00000001 7365637265742d31");
            assertThat(readText(excess, 0x86)).contains("already has " + expectedText);

            other.greetServer();
            other.sendHex("02000010 00000007 00000002 7365637265742d32" + VERIFY);
            readText(other, 0x82);
            readText(other, 0x83);
            assertClosed(newest);
            oldest.sendHex(VERIFY);
            readText(oldest, 0x83);
        }
    }
}
