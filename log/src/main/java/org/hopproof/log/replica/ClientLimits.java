package org.hopproof.log.replica;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.hopproof.core.path.Asn;
import org.hopproof.log.client.RemoteLogClient;
import org.hopproof.log.directory.Command;
import org.hopproof.log.directory.Outcome;
import org.hopproof.log.register.Transaction;
import org.hopproof.net.Clock;
import org.hopproof.net.RateLimiter;
import org.hopproof.net.rpc.RpcException;
import org.jspecify.annotations.Nullable;

/**
 * One replica's limits on what a member may use. A client is charged to an account: the ASN that signed its grant, or
 * its host. Each check throws an {@code OVERLOADED} failure, wrapped for use in a future's stage. Thread-safe.
 */
final class ClientLimits {
    /** The federation operator's account, which has no limits. */
    static final int OPERATOR_ACCOUNT = 0;

    static final int MAX_CONNECTION_COUNT = 16;
    static final int COMMAND_BURST_COUNT = 1000;
    private static final int COMMANDS_PER_SECOND = 50;
    private static final int INEFFECTIVE_COMMANDS_PER_SECOND = 200;
    private static final int READS_PER_SECOND = 1000;
    private static final int BYTES_PER_READ = 32 << 10;
    private static final int HEAD_READS_PER_READ = 64;

    static final int WRITE_BURST_COUNT = 1000;
    static final int WRITE_BURST_KIB = 32 << 10;
    private static final int WRITES_PER_SECOND = 50;
    private static final int WRITE_KIB_PER_SECOND = 1024;
    private static final int MAX_QUEUED_BYTE_COUNT = 32 << 20;

    /** An account may queue this much although the queue is full, so that other members cannot lock it out. */
    private static final int RESERVED_BYTE_COUNT = 128 << 10;

    private final RateLimiter writes;
    private final RateLimiter writtenKibibytes;
    private final Int2IntOpenHashMap queuedByteCounts = new Int2IntOpenHashMap();
    private long totalQueuedByteCount;
    private final RateLimiter appliedCommands;
    private final RateLimiter ineffectiveCommands;
    private final RateLimiter reads;
    private final Int2IntOpenHashMap connectionCounts = new Int2IntOpenHashMap();

    ClientLimits(Clock clock) {
        writes = new RateLimiter(clock::getMonotonicNanos, WRITES_PER_SECOND, WRITE_BURST_COUNT);
        writtenKibibytes = new RateLimiter(clock::getMonotonicNanos, WRITE_KIB_PER_SECOND, WRITE_BURST_KIB);
        appliedCommands = new RateLimiter(clock::getMonotonicNanos, COMMANDS_PER_SECOND, COMMAND_BURST_COUNT);
        ineffectiveCommands = new RateLimiter(
                clock::getMonotonicNanos, INEFFECTIVE_COMMANDS_PER_SECOND, 4 * RemoteLogClient.MAX_BATCH_COUNT);
        reads = new RateLimiter(clock::getMonotonicNanos, READS_PER_SECOND, 4 * READS_PER_SECOND);
    }

    synchronized void addConnection(int account) {
        if (account != OPERATOR_ACCOUNT && connectionCounts.get(account) >= MAX_CONNECTION_COUNT) {
            throw createOverloaded("this member already has " + MAX_CONNECTION_COUNT + " connections");
        }
        connectionCounts.addTo(account, 1);
    }

    synchronized void removeConnection(int account) {
        connectionCounts.addTo(account, -1);
    }

    synchronized void addQueuedBytes(int account, int byteCount) {
        if (totalQueuedByteCount + byteCount > MAX_QUEUED_BYTE_COUNT
                && queuedByteCounts.get(account) + byteCount > RESERVED_BYTE_COUNT) {
            throw createOverloaded("its queue of commands is full");
        }
        queuedByteCounts.addTo(account, byteCount);
        totalQueuedByteCount += byteCount;
    }

    synchronized void removeQueuedBytes(int account, int byteCount) {
        queuedByteCounts.addTo(account, -byteCount);
        totalQueuedByteCount -= byteCount;
    }

    /** Charges the transaction's network and returns null, or returns the limit that the network has reached. */
    synchronized @Nullable String admitTransaction(Transaction transaction) {
        int asn = transaction.asn();
        if (writes.isExhausted(asn)) {
            return Asn.format(asn) + " exceeds " + WRITES_PER_SECOND + " writes of its register per second";
        }
        if (writtenKibibytes.isExhausted(asn)) {
            return Asn.format(asn) + " exceeds " + WRITE_KIB_PER_SECOND + " KiB per second in writes of its register";
        }
        if (!transaction.commands().isEmpty() && appliedCommands.isExhausted(asn)) {
            return describeCommandLimit(asn);
        }
        writes.takeTokens(asn, 1);
        writtenKibibytes.takeTokens(asn, transaction.ciphertext().length >> 10);
        appliedCommands.takeTokens(asn, transaction.commands().size());
        return null;
    }

    private static String describeCommandLimit(int asn) {
        return Asn.format(asn) + " exceeds " + COMMANDS_PER_SECOND + " commands per second";
    }

    void chargeIneffective(int account, int count) {
        ineffectiveCommands.takeTokens(account, count);
    }

    void checkRead(int account) {
        if (account != OPERATOR_ACCOUNT && reads.isExhausted(account)) {
            throw createOverloaded("this member exceeds the limit on reads");
        }
    }

    void chargeRead(int account, int byteCount) {
        reads.takeTokens(account, 1 + byteCount / BYTES_PER_READ);
    }

    /** Charges for the length of a read's request, in addition to {@link #chargeRead}. */
    void chargeRequest(int account, int byteCount) {
        reads.takeTokens(account, byteCount / BYTES_PER_READ);
    }

    /** Charges a relay for a batch, in addition to {@link #chargeRead}. */
    void chargeHeadReads(int account, int count) {
        reads.takeTokens(account, count / HEAD_READS_PER_READ);
    }

    void checkCommands(int account, List<Command> commands) {
        if (account == OPERATOR_ACCOUNT) {
            return;
        }
        if (ineffectiveCommands.isExhausted(account)) {
            throw createOverloaded("too many commands of this member were rejected or duplicates");
        }
        for (Command command : commands) {
            int asn = command.operation().getSignerAsn();
            if (asn != 0 && appliedCommands.isExhausted(asn)) {
                throw createOverloaded(describeCommandLimit(asn));
            }
        }
    }

    /**
     * Charges a network only for its applied commands, because anyone who reads the log can send its old ones again.
     * The rest go to the sender, with a discount for a host that repeats one command for each of many networks.
     */
    void chargeCommands(int account, int hostedCount, List<Command> commands, List<Outcome> outcomes) {
        int ineffectiveCount = 0;
        for (int index = 0; index < commands.size(); index++) {
            if (outcomes.get(index).status() == Outcome.Status.APPLIED) {
                appliedCommands.takeTokens(commands.get(index).operation().getSignerAsn(), 1);
            } else {
                ineffectiveCount++;
            }
        }
        chargeIneffective(account, ineffectiveCount / Math.max(1, hostedCount / RemoteLogClient.MAX_BATCH_COUNT));
    }

    private static CompletionException createOverloaded(String message) {
        return new CompletionException(new RpcException(RpcException.Code.OVERLOADED, message));
    }
}
