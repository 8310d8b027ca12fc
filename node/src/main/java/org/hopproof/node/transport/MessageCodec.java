package org.hopproof.node.transport;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.hopproof.relay.link.Frames;

/**
 * Encrypts and decrypts messages with AES-128-GCM, in buffers that it reuses. After the frame's header, a message has
 * a counter (8 bytes); if it holds questions, a key hint (4) and the session's encapsulation (32); then the ciphertext.
 * The nonce is the querier's slot and the counter. Not thread-safe.
 */
final class MessageCodec {
    static final int REJECTED = -1;

    private static final int TAG_LENGTH = 16;
    private static final int COUNTER = Frames.HEADER_LENGTH;
    private static final int REPLY_CIPHERTEXT = COUNTER + Long.BYTES;
    private static final int KEY_HINT = COUNTER + Long.BYTES;
    private static final int ENCAPSULATION = KEY_HINT + Integer.BYTES;
    private static final int QUESTION_CIPHERTEXT = ENCAPSULATION + Session.ENCAPSULATION_LENGTH;
    static final int MAX_PLAINTEXT_LENGTH = Frames.MAX_LENGTH - QUESTION_CIPHERTEXT - TAG_LENGTH;

    /** The content of the last message that was opened. */
    final byte[] plaintext = new byte[Frames.MAX_LENGTH];

    private final Cipher encryptor = createCipher();
    private final Cipher decryptor = createCipher();
    private final byte[] nonce = new byte[Integer.BYTES + Long.BYTES];
    private final byte[] input = new byte[Frames.MAX_LENGTH];
    private final byte[] output = new byte[Frames.MAX_LENGTH];
    private final ByteBuf outputFrame = Unpooled.wrappedBuffer(output);
    private int inputLength;

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK has no AES-GCM", e);
        }
    }

    /** Returns a frame that is valid until the next is sealed. The caller sets its target. */
    ByteBuf sealQuestions(Session session, int keyHint, int ownSlot, byte[] content, int length) {
        INT.set(output, KEY_HINT, keyHint);
        System.arraycopy(session.encapsulation, 0, output, ENCAPSULATION, Session.ENCAPSULATION_LENGTH);
        return sealMessage(session, session.questionKey, ownSlot, content, length, QUESTION_CIPHERTEXT);
    }

    ByteBuf sealReplies(Session session, int querierSlot, byte[] content, int length) {
        return sealMessage(session, session.replyKey, querierSlot, content, length, REPLY_CIPHERTEXT);
    }

    private ByteBuf sealMessage(Session session, SecretKey key, int slot, byte[] content, int length, int offset) {
        long counter = session.getCounters(slot).sent().getAndIncrement();
        LONG.set(output, COUNTER, counter);
        try {
            encryptor.init(Cipher.ENCRYPT_MODE, key, createParameters(slot, counter));
            return outputFrame.setIndex(0, offset + encryptor.doFinal(content, 0, length, output, offset));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt a message of " + length + " bytes", e);
        }
    }

    /** Copies {@code frame} for the calls below. Returns false if it is too short for its type. */
    boolean loadFrame(ByteBuf frame) {
        inputLength = frame.readableBytes();
        frame.getBytes(0, input, 0, inputLength);
        return inputLength
                >= (input[Frames.TYPE] == Frames.QUESTIONS ? QUESTION_CIPHERTEXT : REPLY_CIPHERTEXT) + TAG_LENGTH;
    }

    int getKeyHint() {
        return (int) INT.get(input, KEY_HINT);
    }

    byte[] copyEncapsulation() {
        return Arrays.copyOfRange(input, ENCAPSULATION, QUESTION_CIPHERTEXT);
    }

    /** Returns the length of the {@link #plaintext}, or {@link #REJECTED} for a forged or repeated message. */
    int openQuestions(Session session, int querierSlot) {
        return openMessage(session, session.questionKey, querierSlot, QUESTION_CIPHERTEXT);
    }

    int openReplies(Session session, int ownSlot) {
        return openMessage(session, session.replyKey, ownSlot, REPLY_CIPHERTEXT);
    }

    private int openMessage(Session session, SecretKey key, int slot, int offset) {
        long counter = (long) LONG.get(input, COUNTER);
        try {
            decryptor.init(Cipher.DECRYPT_MODE, key, createParameters(slot, counter));
            int length = decryptor.doFinal(input, offset, inputLength - offset, plaintext, 0);
            return slot < Frames.MAX_SLOT_COUNT
                            && session.getCounters(slot).received().acceptCounter(counter)
                    ? length
                    : REJECTED;
        } catch (AEADBadTagException forged) {
            return REJECTED;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt a message of " + inputLength + " bytes", e);
        }
    }

    private GCMParameterSpec createParameters(int slot, long counter) {
        INT.set(nonce, 0, slot);
        LONG.set(nonce, Integer.BYTES, counter);
        return new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce);
    }
}
