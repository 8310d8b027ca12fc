package org.hopproof.log.head;

import static java.nio.charset.StandardCharsets.US_ASCII;

import javax.crypto.SecretKey;
import org.hopproof.core.BadInputException;
import org.hopproof.log.proto.HeadProto;
import org.hopproof.log.wire.Messages;
import org.hopproof.net.Fingerprint;

/**
 * A host's append that travels through its relay, under the key of its head reads. The replica needs no handshake for it, which
 * is most of what a restart would cost it. A relay can repeat the append, which then has no effect. Immutable.
 */
public final class SealedAppend {
    /** The associated data of the request. A head read has none, and that of a reply is longer. */
    private static final byte[] LABEL = "append".getBytes(US_ASCII);

    private final Fingerprint host;
    private final SecretKey key;
    private final byte[] commands;
    private final byte[] sealedRequest;

    private SealedAppend(Fingerprint host, SecretKey key, byte[] commands, byte[] sealedRequest) {
        this.host = host;
        this.key = key;
        this.commands = commands;
        this.sealedRequest = sealedRequest;
    }

    /** For a host. {@code commands} is the payload of a direct append. */
    static SealedAppend seal(Fingerprint host, SecretKey key, byte[] commands) {
        return new SealedAppend(host, key, commands, new HeadCipher().sealReply(key, LABEL, commands));
    }

    /** For a replica. Raises {@link BadInputException} unless the host that {@code payload} names has sealed it. */
    public static SealedAppend open(ReadKeys keys, byte[] payload) {
        HeadProto.HeadBatch.Read message = Messages.parseMessage(HeadProto.HeadBatch.Read.parser(), payload);
        byte[] host = message.getHost().toByteArray();
        byte[] sealedRequest = message.getSealedRequest().toByteArray();
        SecretKey key = keys.deriveKey(host);
        return new SealedAppend(
                Fingerprint.fromBytes(host), key, openMessage(key, LABEL, sealedRequest), sealedRequest);
    }

    private static byte[] openMessage(SecretKey key, byte[] associatedData, byte[] sealed) {
        byte[] message = new HeadCipher().openReply(key, associatedData, sealed);
        if (message == null) {
            throw new BadInputException("a message of an append does not open under the host's key");
        }
        return message;
    }

    public Fingerprint getHost() {
        return host;
    }

    /** The caller must not modify the array. */
    public byte[] getCommands() {
        return commands;
    }

    byte[] getSealedRequest() {
        return sealedRequest;
    }

    public byte[] sealReply(byte[] outcomes) {
        return new HeadCipher().sealReply(key, sealedRequest, outcomes);
    }

    /** Raises {@link BadInputException} unless the replica has sealed {@code sealedReply} for this append. */
    byte[] openReply(byte[] sealedReply) {
        return openMessage(key, sealedRequest, sealedReply);
    }
}
