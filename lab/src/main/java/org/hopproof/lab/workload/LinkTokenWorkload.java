package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.hopproof.core.path.LinkTokens;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;

/**
 * A workload with the link tokens that each path's routers would have attached: on every hop, the sender's on export
 * and the receiver's on import. The tokens are looked up before the run. Immutable.
 */
public final class LinkTokenWorkload implements Workload {
    /** Supplies what a network's routers are configured with. */
    @FunctionalInterface
    public interface TokenSource {
        /** Returns the token that {@code asn} attaches for {@code neighborAsn}, or 0 for none. */
        long getLinkToken(int asn, int neighborAsn);
    }

    @FunctionalInterface
    private interface HopVisitor {
        void visitHop(Update update, int sender, int receiver);
    }

    private final Workload workload;

    /** For each hop, the offset in {@link #tokens} of the sender's token, which the receiver's follows. */
    private final Long2IntOpenHashMap offsets = new Long2IntOpenHashMap();

    private final LongArrayList tokens = new LongArrayList();
    private final HopVisitor attacher = this::attachTokens;

    /** {@code source} is called on the caller's thread, twice for each distinct hop. */
    public LinkTokenWorkload(Workload workload, TokenSource source) {
        this.workload = workload;
        HopVisitor collector = (update, sender, receiver) -> {
            if (!offsets.containsKey(createKey(sender, receiver))) {
                offsets.put(createKey(sender, receiver), tokens.size());
                tokens.add(source.getLinkToken(sender, receiver));
                tokens.add(source.getLinkToken(receiver, sender));
            }
        };
        Update update = new Update();
        for (int index = 0; index < workload.getSize(); index++) {
            if (workload.getOperation(index) != Operation.WITHDRAW) {
                update.clear();
                visitHops(index, update, collector);
            }
        }
    }

    private static long createKey(int sender, int receiver) {
        return (long) sender << 32 | Integer.toUnsignedLong(receiver);
    }

    private void visitHops(int index, Update update, HopVisitor visitor) {
        workload.readUpdate(index, update);
        int receiver = update.role == Role.OBSERVER ? 0 : workload.getVerifier(index);
        for (int position = 0; position < update.pathLength; position++) {
            int sender = update.path[position];
            if (sender != receiver && receiver != 0) {
                visitor.visitHop(update, sender, receiver);
            }
            receiver = sender;
        }
    }

    private void attachTokens(Update update, int sender, int receiver) {
        int offset = offsets.get(createKey(sender, receiver));
        LinkTokens.attachToken(update, sender, LinkTokens.EXPORT_MARKER, tokens.getLong(offset));
        LinkTokens.attachToken(update, receiver, LinkTokens.IMPORT_MARKER, tokens.getLong(offset + 1));
    }

    @Override
    public void readUpdate(int index, Update update) {
        visitHops(index, update, attacher);
    }

    @Override
    public int getSize() {
        return workload.getSize();
    }

    @Override
    public long getTimeNanos(int index) {
        return workload.getTimeNanos(index);
    }

    @Override
    public int getVerifier(int index) {
        return workload.getVerifier(index);
    }

    @Override
    public Operation getOperation(int index) {
        return workload.getOperation(index);
    }

    @Override
    public long getRouteId(int index) {
        return workload.getRouteId(index);
    }
}
