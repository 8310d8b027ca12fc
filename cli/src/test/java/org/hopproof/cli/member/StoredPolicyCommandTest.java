package org.hopproof.cli.member;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import org.hopproof.cli.operator.PolicyCommand;
import org.hopproof.core.policy.Policy;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.prover.store.Provisioning;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class StoredPolicyCommandTest {
    @Test
    void printsAFileThatIsMarkedAsOldAndReadsBack(@TempDir Path directory) throws IOException {
        Path configFile = directory.resolve(NodeFiles.CONFIG_NAME);
        new NodeConfig().save(configFile);
        Policy policy = new Policy(64500, new int[] {64501}, new int[] {64502}, new int[] {-2});
        Provisioning.provisionHost(NodeFiles.load(configFile).getDataDirectory(), List.of(policy));

        StringWriter output = new StringWriter();
        int status = new CommandLine(new PolicyCommand())
                .setOut(new PrintWriter(output))
                .execute("show-stored", "--config", configFile.toString());

        assertThat(status).isZero();
        assertThat(output.toString()).startsWith("# This policy MAY BE OUTDATED");
        Policy empty = new Policy(64500, new int[0], new int[0], new int[0]);
        assertThat(PolicyFile.parse(output.toString(), 64500).apply(empty)).isEqualTo(policy);
    }
}
