package org.hopproof.promises.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.hopproof.promises.history.Event.Answer;
import org.hopproof.promises.history.Event.Citation;
import org.hopproof.promises.history.Event.Host;
import org.hopproof.promises.history.Event.Proof;
import org.hopproof.promises.history.Event.Request;
import org.hopproof.promises.history.Event.Result;
import org.hopproof.promises.history.Event.Verdict;

/** Version 2 of the stream protocol, as the manual gives it. The session id is 0. */
final class StreamCodec {
    static final int RESULT = 0x83;
    static final int ROUTE_RESULT = 0x84;
    static final int VERDICT_CHANGE = 0x85;
    static final int DENIED = 0x86;
    static final int HEARTBEAT = 0x87;
    static final int ERROR = 0x88;

    private static final List<String> REASONS = List.of(
            "",
            "route_leak",
            "peering_unconfirmed",
            "role_conflict",
            "no_commitment",
            "unreachable",
            "timeout",
            "bad_proof",
            "budget_exceeded",
            "stale_log",
            "overloaded",
            "malformed_path",
            "neighbor_unlisted");
    private static final int OBSERVER_ROLE = 6;

    /** {@code path} is as in {@link Result}. Each three elements of {@code communities} are a large community. */
    record Update(Request request, List<Integer> path, List<Integer> communities, boolean returnsProofs, long sentMs) {}

    private StreamCodec() {}

    static byte[] encodeHello() {
        return encodeFrame(1, body -> body.put("HPRS".getBytes(UTF_8)).putShort((short) 2));
    }

    static byte[] encodeOpen(int asn, String credential) {
        return encodeFrame(2, body -> body.putInt(0).putInt(asn).put(credential.getBytes(UTF_8)));
    }

    /** {@code routeId} determines the prefix, and is sent only with an announcement. */
    static byte[] encodeRequest(int requestId, int routeId, Update update) {
        boolean isGuess = update.request() == Request.GUESS;
        boolean isAnnouncement = update.request() == Request.ANNOUNCE;
        int pathCount = update.path().size() - (isGuess ? 0 : 1);
        return encodeFrame(isAnnouncement ? 4 : 3, body -> {
            body.putInt(0).putInt(requestId);
            if (isAnnouncement) {
                body.putLong(routeId);
            }
            body.put((byte) (update.returnsProofs() ? 2 : 0)).put((byte) (isGuess ? OBSERVER_ROLE : 0));
            body.put((byte) 4).put((byte) 32).putInt(0);
            body.putShort((short) pathCount)
                    .putShort((short) (update.communities().size() / 3));
            body.putInt(0x0a00_0000 | (routeId & 0xff_ffff));
            for (int i = pathCount - 1; i >= 0; i--) {
                body.putInt(update.path().get(i));
            }
            update.communities().forEach(body::putInt);
        });
    }

    private static byte[] encodeFrame(int type, Consumer<ByteBuffer> bodyWriter) {
        ByteBuffer frame = ByteBuffer.allocate(1024).position(4);
        bodyWriter.accept(frame);
        frame.putInt(0, (type << 24) | (frame.position() - 4));
        return Arrays.copyOf(frame.array(), frame.position());
    }

    static Result decodeResult(ByteBuffer body, Host host, Update update, long receivedMs) {
        Verdict verdict = Verdict.values()[body.get()];
        String reason = REASONS.get(body.get());
        body.get();
        int flags = body.get();
        int hopCount = body.getShort();
        int[] asns = new int[hopCount == 0 ? 0 : hopCount + 1];
        Arrays.setAll(asns, index -> body.getInt());
        List<Citation> citations = new ArrayList<>();
        for (int i = 0; i < hopCount; i++) {
            int code = body.get();
            addCitation(citations, asns[i], asns[i + 1], body.getInt(), code & 3);
            addCitation(citations, asns[i + 1], asns[i], body.getInt(), (code >> 2) & 3);
        }
        readBytes(body, (flags & 16) == 0 ? 0 : hopCount);
        readBytes(body, (flags & 1) == 0 ? 0 : body.getShort());
        List<Proof> proofs = new ArrayList<>();
        for (int count = (flags & 2) == 0 ? 0 : body.getShort(); count > 0; count--) {
            int asn = body.getInt();
            int epoch = body.getInt();
            int subject = body.getInt();
            byte[] opening = readBytes(body, body.getShort());
            readBytes(body, body.getShort());
            proofs.add(new Proof(
                    asn,
                    subject,
                    epoch,
                    opening[0] == 1,
                    abbreviateRoot(Openings.computeRoot(asn, epoch, subject, opening))));
        }
        return new Result(
                update.request(),
                host,
                update.path(),
                update.sentMs(),
                receivedMs,
                verdict,
                reason,
                (flags & 4) != 0,
                (flags & 32) != 0,
                citations,
                proofs);
    }

    private static void addCitation(List<Citation> citations, int asn, int subject, int epoch, int answerCode) {
        if (answerCode != 0) {
            citations.add(new Citation(asn, subject, epoch, Answer.values()[answerCode - 1]));
        }
    }

    private static byte[] readBytes(ByteBuffer body, int length) {
        byte[] bytes = new byte[length];
        body.get(bytes);
        return bytes;
    }

    static String abbreviateRoot(String root) {
        return root.substring(0, Math.min(16, root.length()));
    }

    static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
