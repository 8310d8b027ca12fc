package org.hopproof.transport;

import static org.hopproof.core.crypto.Sha256.INT;
import static org.hopproof.core.crypto.Sha256.LONG;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.Provider;
import javax.crypto.BadPaddingException;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.conscrypt.Conscrypt;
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

    /** BoringSSL. The JDK's GCM is a hundred times slower until its callers are compiled, and so on first traffic. */
    private static final Provider PROVIDER = Conscrypt.newProvider();

    /** The content of the last message that was opened. */
    final byte[] plaintext = new byte[Frames.MAX_LENGTH];

    private final Cipher cipher = createCipher();
    private final byte[] nonce = new byte[Integer.BYTES + Long.BYTES];

    // Direct, because the native code would copy a whole array for each call.
    private final ByteBuffer directPlaintext = ByteBuffer.allocateDirect(Frames.MAX_LENGTH);
    private final ByteBuffer directCiphertext = ByteBuffer.allocateDirect(Frames.MAX_LENGTH);
    private final ByteBuffer output = ByteBuffer.allocateDirect(Frames.MAX_LENGTH);
    private final ByteBuf outputFrame = Unpooled.wrappedBuffer(output.duplicate());

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance("AES/GCM/NoPadding", PROVIDER);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the provider " + PROVIDER + " has no AES-GCM", e);
        }
    }

    /** Returns a frame that is valid until the next is sealed. The caller sets its target. */
    ByteBuf sealQuestions(Session session, int keyHint, int ownSlot, byte[] content, int length) {
        outputFrame.setInt(KEY_HINT, keyHint).setBytes(ENCAPSULATION, session.encapsulation);
        return sealMessage(session, session.questionKey, ownSlot, content, length, QUESTION_CIPHERTEXT);
    }

    ByteBuf sealReplies(Session session, int querierSlot, byte[] content, int length) {
        return sealMessage(session, session.replyKey, querierSlot, content, length, REPLY_CIPHERTEXT);
    }

    private ByteBuf sealMessage(Session session, SecretKey key, int slot, byte[] content, int length, int offset) {
        long counter = session.getCounters(slot).sent().getAndIncrement();
        try {
            cipher.init(Cipher.ENCRYPT_MODE, key, createParameters(slot, counter));
            cipher.doFinal(
                    directPlaintext.clear().put(content, 0, length).flip(),
                    output.clear().position(offset));
            return outputFrame.setLong(COUNTER, counter).setIndex(0, offset + length + TAG_LENGTH);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt a message of " + length + " bytes", e);
        }
    }

    /** Returns whether {@code frame} is long enough for its type. The methods below require that. */
    static boolean isComplete(ByteBuf frame) {
        boolean isQuestions = frame.getByte(Frames.TYPE) == Frames.QUESTIONS;
        return frame.readableBytes() >= (isQuestions ? QUESTION_CIPHERTEXT : REPLY_CIPHERTEXT) + TAG_LENGTH;
    }

    static int getKeyHint(ByteBuf frame) {
        return frame.getInt(KEY_HINT);
    }

    static byte[] copyEncapsulation(ByteBuf frame) {
        return ByteBufUtil.getBytes(frame, ENCAPSULATION, Session.ENCAPSULATION_LENGTH);
    }

    /** Returns the length of the {@link #plaintext}, or {@link #REJECTED} for a forged or repeated message. */
    int openQuestions(Session session, ByteBuf frame) {
        int querierSlot = frame.getUnsignedShort(Frames.SOURCE_SLOT);
        return querierSlot < Frames.MAX_SLOT_COUNT
                ? openMessage(session, session.questionKey, querierSlot, frame, QUESTION_CIPHERTEXT)
                : REJECTED;
    }

    int openReplies(Session session, int ownSlot, ByteBuf frame) {
        return openMessage(session, session.replyKey, ownSlot, frame, REPLY_CIPHERTEXT);
    }

    private int openMessage(Session session, SecretKey key, int slot, ByteBuf frame, int offset) {
        long counter = frame.getLong(COUNTER);
        int ciphertextLength = frame.readableBytes() - offset;
        ByteBuffer ciphertext = frame.nioBuffer(offset, ciphertextLength);
        try {
            cipher.init(Cipher.DECRYPT_MODE, key, createParameters(slot, counter));
            cipher.doFinal(
                    ciphertext.isDirect()
                            ? ciphertext
                            : directCiphertext.clear().put(ciphertext).flip(),
                    directPlaintext.clear());
        } catch (BadPaddingException forged) {
            return REJECTED;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt a message of " + ciphertextLength + " bytes", e);
        }
        directPlaintext.get(0, plaintext, 0, ciphertextLength - TAG_LENGTH);
        return session.getCounters(slot).received().acceptCounter(counter) ? ciphertextLength - TAG_LENGTH : REJECTED;
    }

    private GCMParameterSpec createParameters(int slot, long counter) {
        INT.set(nonce, 0, slot);
        LONG.set(nonce, Integer.BYTES, counter);
        return new GCMParameterSpec(TAG_LENGTH * Byte.SIZE, nonce);
    }
}
