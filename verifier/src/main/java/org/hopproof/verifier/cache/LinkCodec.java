package org.hopproof.verifier.cache;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.hopproof.core.verdict.Answer;
import org.hopproof.log.directory.Directory;

/**
 * Encodes the links of an {@link AnswerCache} in chunks, each under one short hold of its lock.
 *
 * <pre>
 * link = ASN (4) | ASN (4) | end | end
 * end  = flags and answer (1) | [epoch (4) | start of the root (16)] | [link or answer token (8)] | [sealing token (16)]
 * </pre>
 *
 * A forced recovery may assign an epoch again, so an answer is restored only if the directory shows its root too. Any other
 * stays as a hint of the hop's direction.
 */
public final class LinkCodec {
    public static final int MAX_CHUNK_LENGTH = 32 << 10;

    private static final int ROOT_PREFIX_LENGTH = 16;
    private static final int MAX_LINK_LENGTH = 2 * (4 + 1 + 4 + ROOT_PREFIX_LENGTH + 8 + 16);

    private static final int ANSWER_MASK = 3;
    private static final int HAS_ROOT = 4;
    private static final int IS_UNSEALED = 8;
    private static final int HAS_LINK_TOKEN = 16;
    private static final int HAS_ANSWER_TOKEN = 32;
    private static final int HAS_SEALING_TOKEN = 64;

    /** No directory shows it. */
    private static final int OUTDATED_EPOCH = -1;

    private static final Answer[] ANSWERS = Answer.values();

    /** Is called without the cache's lock. */
    @FunctionalInterface
    public interface ChunkWriter {
        void writeChunk(byte[] bytes, int length) throws IOException;
    }

    private LinkCodec() {}

    /** If the cache moves its links meanwhile, this starts again, so a link may occur twice. */
    @SuppressWarnings("ReferenceEquality")
    public static void encodeLinks(AnswerCache cache, Supplier<Directory> directories, ChunkWriter writer)
            throws IOException {
        ByteBuffer chunk = ByteBuffer.allocate(MAX_CHUNK_LENGTH);
        Object version = null;
        int end = AnswerCache.NO_END;
        do {
            chunk.clear();
            try (CacheLock lock = new CacheLock()) {
                lock.lockCache(cache);
                Directory directory = directories.get();
                if (version != cache.getTableVersion()) {
                    version = cache.getTableVersion();
                    end = cache.findNextLink(AnswerCache.NO_END);
                }
                for (;
                        end != AnswerCache.NO_END && chunk.remaining() >= MAX_LINK_LENGTH;
                        end = cache.findNextLink(end)) {
                    chunk.putInt(cache.getAsn(end)).putInt(cache.getAsn(end ^ 1));
                    encodeEnd(cache, end, directory, chunk);
                    encodeEnd(cache, end ^ 1, directory, chunk);
                }
            }
            writer.writeChunk(chunk.array(), chunk.position());
        } while (end != AnswerCache.NO_END);
    }

    private static void encodeEnd(AnswerCache cache, int end, Directory directory, ByteBuffer output) {
        long word = cache.getWord(end);
        boolean isCurrent = LinkEnd.getCurrentAnswer(word, directory) != Answer.NONE;
        long linkToken = cache.getLinkToken(end);
        long answerToken = cache.getAnswerToken(end);
        long firstHalf = cache.getSealingHalf(end, 0);
        output.put((byte) (LinkEnd.getAnswerCode(word)
                | (isCurrent ? HAS_ROOT : 0)
                | ((word & LinkEnd.UNSEALED) != 0 ? IS_UNSEALED : 0)
                | (linkToken != 0 ? HAS_LINK_TOKEN : 0)
                | (answerToken != 0 ? HAS_ANSWER_TOKEN : 0)
                | (firstHalf != 0 ? HAS_SEALING_TOKEN : 0)));
        if (isCurrent) {
            output.putInt(LinkEnd.getEpoch(word)).put(directory.getRoot(LinkEnd.getIndex(word)), 0, ROOT_PREFIX_LENGTH);
        }
        if ((linkToken | answerToken) != 0) {
            output.putLong(linkToken | answerToken);
        }
        if (firstHalf != 0) {
            output.putLong(firstHalf).putLong(cache.getSealingHalf(end, 1));
        }
    }

    /**
     * Adds the links of one chunk that {@code directory} lists, but replaces no current answer. Returns the number of added
     * answers that are current. {@code directory} must be from a sync of this process.
     */
    public static int decodeLinks(byte[] bytes, int length, Directory directory, AnswerCache cache) {
        ByteBuffer chunk = ByteBuffer.wrap(bytes, 0, length);
        int currentCount = 0;
        try (CacheLock lock = new CacheLock()) {
            lock.lockCache(cache);
            while (chunk.hasRemaining()) {
                int asn = chunk.getInt();
                int otherAsn = chunk.getInt();
                int index = directory.findIndex(asn);
                int otherIndex = directory.findIndex(otherAsn);
                if (index < 0 || otherIndex < 0) {
                    skipEnd(chunk);
                    skipEnd(chunk);
                } else {
                    // A route that precedes the restore has added the link, without its answers.
                    int end = cache.findEnd(asn, otherAsn);
                    end = end == AnswerCache.NO_END ? cache.addLink(asn, index, otherAsn, otherIndex) : end;
                    currentCount += decodeEnd(chunk, bytes, directory, cache, end) ? 1 : 0;
                    currentCount += decodeEnd(chunk, bytes, directory, cache, end ^ 1) ? 1 : 0;
                    cache.countOutcome();
                }
            }
        }
        return currentCount;
    }

    private static void skipEnd(ByteBuffer input) {
        int flags = input.get();
        input.position(input.position()
                + ((flags & HAS_ROOT) != 0 ? Integer.BYTES + ROOT_PREFIX_LENGTH : 0)
                + ((flags & (HAS_LINK_TOKEN | HAS_ANSWER_TOKEN)) != 0 ? Long.BYTES : 0)
                + ((flags & HAS_SEALING_TOKEN) != 0 ? 2 * Long.BYTES : 0));
    }

    /** Returns whether the end's answer is current. {@code input} wraps {@code bytes}. */
    private static boolean decodeEnd(ByteBuffer input, byte[] bytes, Directory directory, AnswerCache cache, int end) {
        if (LinkEnd.getCurrentAnswer(cache.getWord(end), directory) != Answer.NONE) {
            skipEnd(input);
            return false;
        }
        int flags = input.get();
        int index = LinkEnd.getIndex(cache.getWord(end));
        Answer answer = ANSWERS[flags & ANSWER_MASK];
        boolean isCurrent = false;
        if ((flags & HAS_ROOT) != 0) {
            int epoch = input.getInt();
            int offset = input.position();
            input.position(offset + ROOT_PREFIX_LENGTH);
            isCurrent = directory.getEpoch(index) == epoch
                    && Arrays.equals(directory.getRoot(index), 0, ROOT_PREFIX_LENGTH, bytes, offset, input.position());
        }
        if (isCurrent) {
            long unsealedFlag = (flags & IS_UNSEALED) != 0 ? LinkEnd.UNSEALED : 0;
            cache.setWord(end, LinkEnd.create(index, directory.getEpoch(index), answer) | unsealedFlag);
        } else if (answer != Answer.NONE) {
            cache.setWord(end, LinkEnd.create(index, OUTDATED_EPOCH, answer));
        }
        if ((flags & HAS_LINK_TOKEN) != 0) {
            cache.setLinkToken(end, input.getLong());
        } else if ((flags & HAS_ANSWER_TOKEN) != 0) {
            cache.setAnswerToken(end, input.getLong());
        }
        if ((flags & HAS_SEALING_TOKEN) != 0) {
            cache.setSealingToken(end, input.getLong(), input.getLong());
        }
        return isCurrent;
    }
}
