package org.hopproof.leaks.report;

import org.hopproof.core.policy.Relation;
import org.hopproof.leaks.report.proto.LeakNotice;
import org.hopproof.log.directory.Directory;
import org.hopproof.node.Host;
import org.hopproof.node.Node;
import org.hopproof.prover.CommittedPolicy;
import org.jspecify.annotations.Nullable;

/** Connects a {@link ReportExchange} to a host's directory, policies and transport. */
public record HostContext(Host host) implements ReportExchange.Context {
    private Directory getDirectory() {
        return host.getMirror().getView().directory();
    }

    @Override
    public boolean isHostedBy(int asn, int hostIndex) {
        Directory directory = getDirectory();
        int index = directory.findIndex(asn);
        return index >= 0 && directory.isHostedBy(index, hostIndex);
    }

    @Override
    public @Nullable Relation findRelation(int asn, int neighbor) {
        Node node = host.findNode(asn);
        CommittedPolicy current = node == null ? null : node.getProver().findCurrent();
        return current == null ? null : current.policy().getRelation(neighbor);
    }

    @Override
    public boolean isBlocked(int asn, int sender) {
        Node node = host.findNode(asn);
        return node != null && node.getProver().getBudget().isBlocked(sender);
    }

    @Override
    public void sendNotice(LeakNotice notice) {
        Directory directory = getDirectory();
        int index = directory.findIndex(notice.getRecipient());
        for (int slot = 0; index >= 0 && slot < Directory.SLOT_COUNT; slot++) {
            host.getNotices().sendNotice(directory.getHostIndex(index, slot), notice.toByteArray());
        }
    }
}
