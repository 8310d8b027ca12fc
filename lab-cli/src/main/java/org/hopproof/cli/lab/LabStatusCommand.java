package org.hopproof.cli.lab;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.hopproof.core.path.Asn;
import org.hopproof.lab.cluster.Lab;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code lab status} command. */
@Command(name = "status", description = "Lists the lab's processes.")
final class LabStatusCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private LabCommand.CommonOptions common;

    @Option(names = "--as", paramLabel = "ASN", description = "Lists only the host of this network.")
    private @Nullable String asn;

    @Override
    public Integer call() throws IOException {
        Lab lab = Lab.open(common.directory);
        String name = asn == null ? Lab.ANY_PROCESS : lab.getHostName(Asn.parse(asn));
        ProcessTable.print(
                ProcessTable.selectProcess(lab, name),
                common.isJson,
                spec.commandLine().getOut());
        return ExitCode.OK;
    }
}
