package org.hopproof.lab.workload;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.hopproof.core.path.Update;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.workload.Workload.Operation;

/** A workload with the link tokens that each path's routers would have attached, looked up before the run. Immutable. */
public final class LinkTokenWorkload implements Workload {
    private final Workload workload;
    private final LinkTokenSource cachedSource;

    /** {@code source} is called on the caller's thread, twice for each distinct hop. */
    public LinkTokenWorkload(Workload workload, LinkTokenSource source) {
        this.workload = workload;
        Long2ObjectOpenHashMap<LinkToken> tokens = new Long2ObjectOpenHashMap<>();
        cachedSource = (asn, neighborAsn) -> tokens.computeIfAbsent(
                (long) asn << 32 | Integer.toUnsignedLong(neighborAsn),
                (long unused) -> source.findLinkToken(asn, neighborAsn));
        Update update = new Update();
        for (int index = 0; index < workload.getSize(); index++) {
            if (workload.getOperation(index) != Operation.WITHDRAW) {
                update.clear();
                readUpdate(index, update);
            }
        }
    }

    @Override
    public void readUpdate(int index, Update update) {
        workload.readUpdate(index, update);
        cachedSource.attachTokens(workload.getVerifier(index), update);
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
