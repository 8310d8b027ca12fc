package org.hopproof.verifier.cache;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.StampedLock;
import java.util.function.IntPredicate;
import org.hopproof.core.crypto.SecretHash;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.verdict.Answer;
import org.hopproof.core.verdict.Result;
import org.hopproof.log.directory.Directory;
import org.jspecify.annotations.Nullable;

/*
 * A hash table with linear probing, whose entry holds both ends of one link, so that a hop costs one lookup. A key is
 * published after its words and is never removed from an array. Growth and eviction fill a new array, and a reader of
 * the old one sees older facts. The table has what a verdict needs; what only a question needs is in LinkDetails.
 */
/**
 * One network's verified answers, shared by its event loops. The prefetches, {@link #readHops}, {@link #readWords}, {@link #findWord}
 * and {@link #getOutcomeCount} are thread-safe. Every other method needs the {@link CacheLock}.
 *
 * <p>An {@code end} is the position of one end's {@link LinkEnd} word, and {@code end ^ 1} is that of the other end. It
 * is valid until the lock is released or a link is added.
 */
public final class AnswerCache {
    public static final int NO_END = -1;

    /** The end's shared lookup has no outcome yet. */
    public static final int LOOKING_UP = 1;

    /** A live question without link tokens has no outcome yet. */
    public static final int ASKING_WITHOUT_TOKEN = 2;

    /** The same for one with link tokens. It does not wait for the other kind, which a prover may postpone. */
    public static final int ASKING_WITH_TOKEN = 8;

    /** Either kind of live question. */
    public static final int ASKING = ASKING_WITHOUT_TOKEN | ASKING_WITH_TOKEN;

    /** Set in the first half of a sealing token that is a lookup token, and not a link token. */
    public static final long LOOKUP_TOKEN_BIT = LinkTokens.TOKEN_MASK + 1;

    /** The end's details have a whole link token: see {@link LinkDetails#getSecondHalf}. Most ends never need more. */
    private static final int HAS_BOTH_HALVES = 32;

    /** Those halves have opened an answer, and are the end's sealing token. */
    private static final int HAS_OPENED = 64;

    /** The end's token is a link token that a route carried, and not an answer token. */
    private static final int HAS_LINK_TOKEN = 4;

    /** The end has a list of waiters. Most have none, so their outcome reads no details. */
    private static final int HAS_WAITERS = 16;

    private static final VarHandle WORDS = MethodHandles.arrayElementVarHandle(long[].class);

    /** An entry is the key, the state, and the words of the ends. End 0 has the smaller ASN. */
    private static final int STRIDE = 4;

    /** The flags of each end (8 and 8 bits), and the id of the details (24). */
    private static final int STATE = 1;

    private static final int ENDS = 2;
    private static final int DETAILS_BITS = 24;
    private static final int DETAILS_MASK = (1 << DETAILS_BITS) - 1;
    private static final long PENDING_MASK = ((LOOKING_UP | ASKING) * 0x101L) << DETAILS_BITS;

    /** For 655,360 links: several full routing tables. */
    private static final int MAX_CAPACITY = 1 << 20;

    /** A table this small may grow even when the host's memory limit is reached. */
    private static final int GUARANTEED_CAPACITY = 1 << 9;

    private static final int INITIAL_CAPACITY = 32;

    final StampedLock lock = new StampedLock();
    private final @Nullable CacheMemory memory;
    private volatile long[] table = new long[INITIAL_CAPACITY * STRIDE];
    private final LinkDetails details = new LinkDetails();
    private final UnpairedClaims claims = new UnpairedClaims();
    private long reportedBytes;

    /** Read and written without the lock; a race only repeats a report. */
    private long useMillis = Long.MIN_VALUE / 2;

    /** Without {@code memory} the cache is a temporary one, and its memory is not counted. */
    public AnswerCache(@Nullable CacheMemory memory) {
        this.memory = memory;
        reportMemory();
    }

    /** Records that the cache's network is busy. Thread-safe. */
    public void recordUse(long nowMillis) {
        if (nowMillis - useMillis >= CacheMemory.USE_RESOLUTION_MILLIS && memory != null) {
            useMillis = nowMillis;
            memory.recordUse(this, nowMillis);
        }
    }

    public static long getKey(int asn, int otherAsn) {
        return (long) Math.min(asn, otherAsn) << 32 | Integer.toUnsignedLong(Math.max(asn, otherAsn));
    }

    /** Returns the key of {@code link}, which has one ASN in each half. */
    public static long getKey(long link) {
        return getKey((int) (link >> 32), (int) link);
    }

    /** Returns the {@link LinkEnd} word of {@code prover} on its link to {@code subject}, or 0. */
    public long findWord(int prover, int subject) {
        long[] entries = table;
        int entry = findEntry(entries, getKey(prover, subject));
        return entry < 0 ? 0 : (long) WORDS.getOpaque(entries, getEnd(entry, prover, subject));
    }

    public static int hashKey(long key) {
        return (int) SecretHash.addWord(0, key);
    }

    /** Loads the entries of a range of values of {@link #hashKey} into the core's cache. The caller must keep the result. */
    public int prefetchLinks(int[] hashes, int start, int end) {
        long[] entries = table;
        int mask = entries.length - 1;
        long sum = 0;
        for (int index = start; index < end; index++) {
            // A probe usually ends in one of two entries.
            int homeEntry = hashes[index] & -STRIDE;
            sum += entries[homeEntry & mask] + entries[(homeEntry + 2 * STRIDE - 1) & mask];
        }
        return (int) sum;
    }

    /**
     * Writes the words of a range of {@code links} to {@code words}, those of the sender and the receiver at twice the link's
     * index. Both are 0 for a link that is absent. {@code hashes} has the values of {@link #hashKey}.
     */
    public void readWords(long[] links, int[] hashes, int start, int end, long[] words) {
        long[] entries = table;
        for (int index = start; index < end; index++) {
            long key = getKey(links[index]);
            int entry = findEntry(entries, key, hashes[index]);
            long senderWord = 0;
            long receiverWord = 0;
            if (entry >= 0) {
                int senderEnd = getEnd(entry, (int) (links[index] >> 32), (int) links[index]);
                senderWord = (long) WORDS.getOpaque(entries, senderEnd);
                receiverWord = (long) WORDS.getOpaque(entries, senderEnd ^ 1);
            }
            words[2 * index] = senderWord;
            words[2 * index + 1] = receiverWord;
        }
    }

    /**
     * Sets the ASNs, codes and epochs of the first {@code hopCount} hops of {@code result} to the path at {@code offset} and
     * its answers. An answer counts only if {@code directory} shows its epoch as current.
     */
    public void readHops(int[] asns, int offset, int hopCount, Directory directory, Result result) {
        long[] entries = table;
        int[] currentEpochs = directory.getEpochs();

        int[] resultAsns = result.asns;
        int sender = asns[offset];
        resultAsns[0] = sender;
        for (int hop = 0; hop < hopCount; hop++) {
            int receiver = asns[offset + hop + 1];
            resultAsns[hop + 1] = receiver;
            int entry = findEntry(entries, getKey(sender, receiver));
            long senderWord = 0;
            long receiverWord = 0;
            if (entry >= 0) {
                int end = getEnd(entry, sender, receiver);
                senderWord = (long) WORDS.getOpaque(entries, end);
                receiverWord = (long) WORDS.getOpaque(entries, end ^ 1);
            }
            LinkEnd.setHop(result, hop, senderWord, receiverWord, currentEpochs);
            sender = receiver;
        }
    }

    /** Loads the entries of a range of {@code formerEnds} into the core's cache. The caller must keep the result. */
    public int prefetchEnds(int[] formerEnds, int start, int end) {
        long[] entries = table;
        long sum = 0;
        for (int index = start; index < end; index++) {
            int entry = formerEnds[index] & (entries.length - STRIDE);
            sum += entries[entry] + entries[entry + STRIDE - 1];
        }
        return (int) sum;
    }

    /** Returns a number that changes after an outcome has changed a word. It starts at 0. */
    public int getOutcomeCount() {
        return details.getOutcomeCount();
    }

    public void countOutcome() {
        details.countOutcome();
    }

    /** Returns the end of {@code prover} on its link to {@code subject}, or {@link #NO_END}. */
    public int findEnd(int prover, int subject) {
        int entry = findEntry(table, getKey(prover, subject));
        return entry < 0 ? NO_END : getEnd(entry, prover, subject);
    }

    /** Like {@link #findEnd(int, int)}, without a probe if the end is still at {@code formerEnd}. */
    public int findEnd(int prover, int subject, int formerEnd) {
        long[] entries = table;
        return formerEnd < entries.length && entries[formerEnd & -STRIDE] == getKey(prover, subject)
                ? formerEnd
                : findEnd(prover, subject);
    }

    /**
     * Adds a link whose prover is {@link #LOOKING_UP} with {@code token} and {@code secondHalf}, and returns that end. The ends get the link
     * tokens {@code token} and, if it is positive, {@code subjectToken}. Returns {@link #NO_END}, and changes nothing, if
     * the link is present or the table must grow.
     */
    public int addLinkWithLookup(
            int prover,
            int proverIndex,
            int subject,
            int subjectIndex,
            long token,
            long subjectToken,
            long secondHalf) {
        long[] entries = table;
        long key = getKey(prover, subject);
        int entry = ~findEntry(entries, key);
        if (entry < 0 || details.getLinkCount() >= getMaxLinkCount(entries)) {
            return NO_END;
        }
        int end = getEnd(entry, prover, subject);
        entries[entry + STATE] = details.addLink(end & 1, token, Math.max(0, subjectToken), secondHalf)
                | shiftFlags(end, LOOKING_UP | HAS_LINK_TOKEN | HAS_BOTH_HALVES)
                | shiftFlags(end ^ 1, subjectToken > 0 ? HAS_LINK_TOKEN : 0);
        publishEntry(entries, key, end, proverIndex, subjectIndex);
        return end;
    }

    /**
     * Makes {@code waiter} wait for the lookup of {@link #addLinkWithLookup}, and offers the other end {@code subjectToken}. Returns
     * false, and changes nothing, unless that lookup is in flight with the same halves and nothing else has happened at the link.
     */
    public boolean joinNewLink(int prover, int subject, long token, long subjectToken, long secondHalf, long waiter) {
        int end = findEnd(prover, subject);
        if (!isAwaitingFirstAnswer(end)) {
            return false;
        }
        int id = getDetailsId(end);
        if (details.getToken(id) != token || details.getSecondHalf(id) != secondHalf) {
            return false;
        }
        offerLinkToken(end ^ 1, subjectToken);
        addWaiter(end, waiter);
        return true;
    }

    /**
     * Ends the lookup of {@link #addLinkWithLookup} with the answer in {@code word}, and moves the end's waiters to {@code
     * waiters}. Returns false, and changes nothing, if anything else has happened at the link.
     */
    public boolean completeNewLink(int prover, int subject, int formerEnd, long word, LongArrayList waiters) {
        int end = findEnd(prover, subject, formerEnd);
        if (!isAwaitingFirstAnswer(end)) {
            return false;
        }
        long[] entries = table;
        entries[getStateIndex(end)] ^= shiftFlags(end, LOOKING_UP | HAS_OPENED);
        WORDS.setOpaque(entries, end, word);
        removeWaiters(end, waiters);
        return true;
    }

    /** Returns whether {@code end} is as {@link #addLinkWithLookup} has left it, apart from its waiters. */
    private boolean isAwaitingFirstAnswer(int end) {
        long[] entries = table;
        return end != NO_END
                && (entries[getStateIndex(end)] & shiftFlags(end, 0xFF & ~HAS_WAITERS))
                        == shiftFlags(end, LOOKING_UP | HAS_LINK_TOKEN | HAS_BOTH_HALVES)
                && LinkEnd.getEpoch(entries[end] | entries[end ^ 1]) == 0;
    }

    private static void publishEntry(long[] entries, long key, int end, int index, int otherIndex) {
        entries[end] = LinkEnd.create(index, 0, Answer.NONE);
        entries[end ^ 1] = LinkEnd.create(otherIndex, 0, Answer.NONE);
        WORDS.setRelease(entries, end & -STRIDE, key);
    }

    /** Adds a link that is absent, given the directory indices of its ends, and returns the end of {@code prover}. */
    public int addLink(int prover, int proverIndex, int subject, int subjectIndex) {
        if (details.getLinkCount() >= getMaxLinkCount()) {
            growOrEvict();
        }
        long[] entries = table;
        long key = getKey(prover, subject);
        int entry = ~findEntry(entries, key);
        int end = getEnd(entry, prover, subject);
        entries[entry + STATE] = details.addLink(0, 0, 0, 0);
        publishEntry(entries, key, end, proverIndex, subjectIndex);
        return end;
    }

    public int getAsn(int end) {
        return (int) (table[end & -STRIDE] >> (32 * (~end & 1)));
    }

    public long getWord(int end) {
        return table[end];
    }

    public void setWord(int end, long word) {
        WORDS.setOpaque(table, end, word);
    }

    public boolean hasFlag(int end, int flags) {
        return (table[getStateIndex(end)] & shiftFlags(end, flags)) != 0;
    }

    public void setFlags(int end, int flags, boolean isSet) {
        long[] entries = table;
        long state = entries[getStateIndex(end)];
        entries[getStateIndex(end)] = isSet ? state | shiftFlags(end, flags) : state & ~shiftFlags(end, flags);
    }

    /** Returns the time since the last live question to {@code end} was answered or failed. */
    public long getOutcomeAgeMillis(int end, long nowMillis) {
        // The absolute value, because another event loop may have read the clock later than this one.
        return Math.abs((long) ((int) nowMillis - details.getOutcomeMillis(getDetailsId(end))));
    }

    public void setOutcomeMillis(int end, long millis) {
        details.setOutcomeMillis(getDetailsId(end), (int) millis);
    }

    /** Returns the token that {@code end} returned with its last answer, or 0. */
    public long getAnswerToken(int end) {
        return hasFlag(end, HAS_LINK_TOKEN) ? 0 : details.getToken(getDetailsId(end));
    }

    /** Returns a link token that a route carried for an end that has never answered live, or 0. */
    public long getLinkToken(int end) {
        return hasFlag(end, HAS_LINK_TOKEN) ? details.getToken(getDetailsId(end)) : 0;
    }

    /** Stores {@code token}, which replaces a link token: an answer token carries the same rights. */
    public void setAnswerToken(int end, long token) {
        separateHalves(end);
        details.setToken(getDetailsId(end), token);
        setFlags(end, HAS_LINK_TOKEN, false);
    }

    /** Ends {@link #HAS_BOTH_HALVES}, before the token or a hash changes. */
    private void separateHalves(int end) {
        if (hasFlag(end, HAS_BOTH_HALVES)) {
            int id = getDetailsId(end);
            if (hasFlag(end, HAS_OPENED)) {
                storeSealingToken(id, details.getToken(id), details.getSecondHalf(id));
            }
            details.setHashes(id, 0, getLookupHash(end));
            setFlags(end, HAS_BOTH_HALVES | HAS_OPENED, false);
        }
    }

    /**
     * Returns a half (0 or 1) of the end's <b>sealing token</b>, which finds its sealed answer for a path that carries no token.
     * It is a link token whose halves came from one route and have opened an answer, or a lookup token. A first half of 0
     * means none.
     */
    public long getSealingHalf(int end, int half) {
        int id = getDetailsId(end);
        if (!hasFlag(end, HAS_OPENED)) {
            return details.sealingTokens.getHalf(id, half);
        }
        return half == 0 ? details.getToken(id) : details.getSecondHalf(id);
    }

    public void setSealingToken(int end, long firstHalf, long secondHalf) {
        int id = getDetailsId(end);
        if (firstHalf != 0 && firstHalf == getLinkToken(end) && getTokenHash(end) == 0 && !hasFlag(end, LOOKING_UP)) {
            details.setSecondHalf(id, secondHalf);
            setFlags(end, HAS_BOTH_HALVES | HAS_OPENED, true);
            storeSealingToken(id, 0, 0);
        } else {
            setFlags(end, HAS_OPENED, false);
            storeSealingToken(id, firstHalf, secondHalf);
        }
    }

    private void storeSealingToken(int id, long firstHalf, long secondHalf) {
        if (details.sealingTokens.setToken(id, firstHalf, secondHalf)) {
            reportMemory();
        }
    }

    /** Keeps a positive {@code token} for paths that carry none, unless {@code end} has a token or has just refused this one. */
    public void offerLinkToken(int end, long token) {
        long[] entries = table;
        long state = entries[getStateIndex(end)];
        int id = getDetailsId(end, state);
        if (token > 0
                && details.getToken(id) == 0
                && (details.getTokenHash(id) == 0 || details.getTokenHash(id) != hashToken(token))) {
            details.setToken(id, token);
            entries[getStateIndex(end)] = state | shiftFlags(end, HAS_LINK_TOKEN);
        }
    }

    /** Forgets the link token of {@code end} if it was the only candidate of the refused question with {@code tokenHash}. */
    public void forgetLinkToken(int end, int tokenHash) {
        if (hasFlag(end, HAS_LINK_TOKEN) && hashToken(getLinkToken(end)) == tokenHash) {
            setAnswerToken(end, 0);
        }
    }

    /** Returns the hash of a question whose only candidate is {@code token}. */
    private static int hashToken(long token) {
        return (int) SecretHash.finishHash(SecretHash.addWord(0, token)) | 1;
    }

    /** Keeps {@code token}, which has opened a sealed answer, in place of any other token of {@code end}. */
    public void setLinkToken(int end, long token) {
        if (token != getLinkToken(end)) {
            separateHalves(end);
            details.setToken(getDetailsId(end), token);
            setFlags(end, HAS_LINK_TOKEN, true);
        }
    }

    /** Returns the hash of the link tokens in the last question that {@code end} answered or refused, or 0. */
    public int getTokenHash(int end) {
        return hasFlag(end, HAS_BOTH_HALVES) ? 0 : details.getTokenHash(getDetailsId(end));
    }

    public void setTokenHash(int end, int hash) {
        separateHalves(end);
        details.setTokenHash(getDetailsId(end), hash);
    }

    /** Returns the hash of the token halves of the end's shared lookup. */
    public int getLookupHash(int end) {
        int id = getDetailsId(end);
        return hasFlag(end, HAS_BOTH_HALVES)
                ? hashHalves(details.getToken(id), details.getSecondHalf(id))
                : details.getLookupHash(id);
    }

    public static int hashHalves(long firstHalf, long secondHalf) {
        return (int) SecretHash.addWord(firstHalf, secondHalf);
    }

    /** Makes {@code end} {@link #LOOKING_UP}, with the {@code hash} of the token halves. */
    public void startLookup(int end, int hash) {
        setFlags(end, LOOKING_UP, true);
        if (hash != getLookupHash(end)) {
            separateHalves(end);
            details.setLookupHash(getDetailsId(end), hash);
        }
    }

    public UnpairedClaims getClaims() {
        return claims;
    }

    /** Adds a positive {@code waiter} of up to 39 bits to an end that is {@link #LOOKING_UP} or {@link #ASKING}. */
    public void addWaiter(int end, long waiter) {
        details.addWaiter(getDetailsId(end), waiter);
        setFlags(end, HAS_WAITERS, true);
    }

    /** Counts an outcome at {@code end}, and moves its waiters to {@code target}, newest first. */
    public void removeWaiters(int end, LongArrayList target) {
        countOutcome();
        if (hasFlag(end, HAS_WAITERS)) {
            setFlags(end, HAS_WAITERS, false);
            details.removeWaiters(getDetailsId(end), target);
        }
    }

    /** Evicts every second link that has no question in flight. */
    public void evictLinks() {
        int parity = ThreadLocalRandom.current().nextInt(2);
        retainLinks(table.length / STRIDE, linkNumber -> (linkNumber & 1) == parity);
    }

    /** Removes every link that has no question in flight, and returns their memory. */
    void removeLinks() {
        long[] entries = table;
        int pendingCount = 0;
        for (int entry = 0; entry < entries.length; entry += STRIDE) {
            pendingCount += (entries[entry + STATE] & PENDING_MASK) == 0 ? 0 : 1;
        }
        int capacity = Math.max(INITIAL_CAPACITY, 4 * Integer.highestOneBit(pendingCount));
        retainLinks(Math.min(capacity, entries.length / STRIDE), linkNumber -> false);
        reportMemory();
    }

    /** Keeps the links with a question in flight. The others are numbered from 0 for {@code isRetained}. */
    private void retainLinks(int capacity, IntPredicate isRetained) {
        long[] old = table;
        long[] entries = new long[capacity * STRIDE];
        IntArrayList retainedIds = new IntArrayList();
        int linkNumber = 0;
        for (int entry = 0; entry < old.length; entry += STRIDE) {
            long state = old[entry + STATE];
            if (old[entry] != 0 && ((state & PENDING_MASK) != 0 || isRetained.test(linkNumber++))) {
                entries[copyEntry(old, entry, entries) + STATE] = (state & ~DETAILS_MASK) | 2L * retainedIds.size();
                retainedIds.add((int) state & DETAILS_MASK);
            }
        }
        details.retainLinks(retainedIds);
        claims.clear();
        table = entries;
    }

    /** Returns an object that is replaced whenever links move. */
    Object getTableVersion() {
        return table;
    }

    /** Returns the first end of the link after that of {@code end}, or {@link #NO_END}, which also stands for the start. */
    public int findNextLink(int end) {
        long[] entries = table;
        for (int entry = (end & -STRIDE) + STRIDE; entry < entries.length; entry += STRIDE) {
            if (entries[entry] != 0) {
                return entry + ENDS;
            }
        }
        return NO_END;
    }

    public int getLinkCount() {
        return details.getLinkCount();
    }

    private int getMaxLinkCount() {
        return getMaxLinkCount(table);
    }

    private static int getMaxLinkCount(long[] entries) {
        return (entries.length >> 3) / STRIDE * 5;
    }

    private void growOrEvict() {
        int capacity = table.length / STRIDE;
        // Growth doubles the cache, and an eviction then needs a copy of that.
        if (capacity >= MAX_CAPACITY
                || (capacity >= GUARANTEED_CAPACITY
                        && memory != null
                        && !memory.reclaimBytes(3 * reportedBytes, useMillis))) {
            evictLinks();
            if (details.getLinkCount() < getMaxLinkCount() / 8 * 7) {
                return;
            }
        }
        long[] old = table;
        long[] entries = new long[2 * old.length];
        for (int entry = 0; entry < old.length; entry += STRIDE) {
            if (old[entry] != 0) {
                copyEntry(old, entry, entries);
            }
        }
        table = entries;
        reportMemory();
    }

    private void reportMemory() {
        if (memory != null) {
            long bytes = (long) Long.BYTES * table.length
                    + (long) LinkDetails.BYTES_PER_LINK * getMaxLinkCount()
                    + details.sealingTokens.getUsedBytes();
            memory.limit.addUsage(bytes - reportedBytes);
            reportedBytes = bytes;
        }
    }

    private static int copyEntry(long[] source, int entry, long[] target) {
        int targetEntry = ~findEntry(target, source[entry]);
        for (int field = 0; field < STRIDE; field++) {
            target[targetEntry + field] = source[entry + field];
        }
        return targetEntry;
    }

    /** Returns the entry of {@code key}, or the complement of the empty entry at which it belongs. */
    private static int findEntry(long[] entries, long key) {
        return findEntry(entries, key, hashKey(key));
    }

    private static int findEntry(long[] entries, long key, int hash) {
        int mask = entries.length - STRIDE;
        for (int entry = hash & mask; ; entry = (entry + STRIDE) & mask) {
            long found = (long) WORDS.getAcquire(entries, entry);
            if (found == key) {
                return entry;
            }
            if (found == 0) {
                return ~entry;
            }
        }
    }

    private static int getEnd(int entry, int asn, int otherAsn) {
        return entry + ENDS + (int) (((long) otherAsn - asn) >>> 63);
    }

    private static int getStateIndex(int end) {
        return (end & -STRIDE) + STATE;
    }

    private static long shiftFlags(int end, int flags) {
        return (long) flags << (DETAILS_BITS + 8 * (end & 1));
    }

    private int getDetailsId(int end) {
        return getDetailsId(end, table[getStateIndex(end)]);
    }

    private static int getDetailsId(int end, long state) {
        return ((int) state & DETAILS_MASK) + (end & 1);
    }
}
