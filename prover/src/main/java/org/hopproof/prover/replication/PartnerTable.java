package org.hopproof.prover.replication;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.hopproof.log.directory.Directory;
import org.hopproof.net.Fingerprint;
import org.hopproof.net.HostRecord;
import org.jspecify.annotations.Nullable;

/** The partners of one host, from the host lists of its networks. Thread-safe. */
public final class PartnerTable {
    private final Fingerprint localFingerprint;
    private final Map<HostRecord, Partner> partners = new LinkedHashMap<>();
    private final Set<Integer> localAsns = ConcurrentHashMap.newKeySet();
    private final Set<Integer> sharedAsns = ConcurrentHashMap.newKeySet();
    private @Nullable HostRecord localHost;
    private volatile Runnable changeListener = () -> {};

    public PartnerTable(Fingerprint localFingerprint) {
        this.localFingerprint = localFingerprint;
    }

    public Fingerprint getLocalFingerprint() {
        return localFingerprint;
    }

    /** Sets the hosts of a network, and returns its partners: none unless {@code hosts} includes this host. */
    public synchronized List<Partner> assignHosts(int asn, List<HostRecord> hosts) {
        localAsns.add(asn);
        boolean isIncluded = hosts.stream().anyMatch(host -> host.fingerprint().equals(localFingerprint));
        List<Partner> assigned = new ArrayList<>();
        for (HostRecord host : isIncluded ? hosts : List.<HostRecord>of()) {
            if (host.fingerprint().equals(localFingerprint)) {
                localHost = host;
            } else {
                Partner partner = partners.computeIfAbsent(host, key -> new Partner(key, () -> changeListener.run()));
                if (partner.sharedAsns.add(asn)) {
                    partner.markChanged(asn);
                }
                assigned.add(partner);
            }
        }
        partners.values().removeIf(partner -> {
            if (!assigned.contains(partner)) {
                partner.removeNetwork(asn);
            }
            return partner.sharedAsns.isEmpty();
        });
        if (assigned.isEmpty()) {
            sharedAsns.remove(asn);
        } else {
            sharedAsns.add(asn);
        }
        return List.copyOf(assigned);
    }

    Set<Integer> getLocalAsns() {
        return localAsns;
    }

    /** Returns whether {@code directory} binds {@code host} to any network of this host. */
    boolean isBoundToLocalNetwork(Fingerprint host, Directory directory) {
        int hostIndex = directory.findHostIndex(host);
        return hostIndex >= 0
                && localAsns.stream()
                        .mapToInt(directory::findIndex)
                        .anyMatch(index -> index >= 0 && directory.isHostedBy(index, hostIndex));
    }

    /** Returns the number of networks that have a partner. */
    int countSharedNetworks() {
        return sharedAsns.size();
    }

    public synchronized List<Partner> getPartners() {
        return List.copyOf(partners.values());
    }

    synchronized @Nullable Partner findPartner(Fingerprint fingerprint) {
        return partners.values().stream()
                .filter(partner -> partner.getHost().fingerprint().equals(fingerprint))
                .findFirst()
                .orElse(null);
    }

    /** Returns this host's entry in the host lists, or null if it has no partner. */
    synchronized @Nullable HostRecord findLocalHost() {
        return partners.isEmpty() ? null : localHost;
    }

    void setChangeListener(Runnable listener) {
        changeListener = listener;
    }
}
