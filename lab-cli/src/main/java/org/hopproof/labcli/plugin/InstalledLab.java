package org.hopproof.labcli.plugin;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.cli.LabExtension;
import org.hopproof.cli.LabTarget;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Update;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.lab.workload.StoredLinkTokens;
import org.hopproof.labcli.bench.BenchCommand;
import org.hopproof.labcli.bench.CheckHistoryCommand;
import org.hopproof.labcli.bench.ReplayCommand;
import org.hopproof.labcli.generate.GenerateCommand;
import org.hopproof.labcli.lab.DemoCommand;
import org.hopproof.labcli.lab.DeployCommand;
import org.hopproof.labcli.lab.LabCommand;

/** The lab's provider of {@link LabExtension}. */
public final class InstalledLab implements LabExtension {
    private record Target(Lab lab, LinkTokenSource linkTokens) implements LabTarget {
        @Override
        public Path getDirectory() {
            return lab.getDirectory();
        }

        @Override
        public List<ClientProfile> getProfiles(int asn) {
            return lab.getHost(asn).createOperatorProfiles(asn);
        }

        @Override
        public int getAnyMember() {
            return lab.getHosts().stream()
                    .filter(host -> host.asns().length > 0)
                    .findFirst()
                    .orElseThrow(() -> new BadInputException("the lab has no member"))
                    .asns()[0];
        }

        @Override
        public void attachLinkTokens(int verifierAsn, Update update) {
            linkTokens.attachTokens(verifierAsn, update);
        }
    }

    @Override
    public List<Class<?>> getCommands() {
        return List.of(
                DemoCommand.class,
                LabCommand.class,
                DeployCommand.class,
                ReplayCommand.class,
                BenchCommand.class,
                GenerateCommand.class,
                CheckHistoryCommand.class);
    }

    @Override
    public LabTarget openLab(Path directory) throws IOException {
        Lab lab = Lab.open(directory);
        return new Target(lab, new StoredLinkTokens(lab));
    }
}
