package org.hopproof.lab.bench;

import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.hopproof.core.Labels;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Cluster;
import org.hopproof.lab.cluster.Continent;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.StoredLinkTokens;

/**
 * The federation that one load generator works on.
 *
 * @param localLab the processes on this machine, which it measures and on which it injects faults
 * @param processNames the processes on all machines
 * @param hostNamesByAsn the hosts of any member, its primary first
 * @param hostSites the site of each host, by index
 */
public record BenchTarget(
        Cluster cluster,
        Lab localLab,
        LinkTokenSource linkTokens,
        Set<String> processNames,
        IntFunction<List<String>> hostNamesByAsn,
        List<String> hostSites) {
    static BenchTarget ofLab(Lab lab) throws IOException {
        return new BenchTarget(
                lab,
                lab,
                new StoredLinkTokens(lab),
                lab.getProcesses().stream().map(ProcessStatus::name).collect(Collectors.toSet()),
                lab::getHostNames,
                Continent.distribute(lab.getHostCount()).stream()
                        .map(Labels::format)
                        .toList());
    }

    /** Returns what the routers of the local member {@code asn} connect to, the primary first. */
    List<ClientProfile> getRouterProfiles(int asn) {
        return localLab.getHost(asn).createRouterProfiles(asn);
    }
}
