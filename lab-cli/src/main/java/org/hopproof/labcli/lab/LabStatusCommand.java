package org.hopproof.labcli.lab;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.hopproof.core.path.Asn;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessStatus;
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

    @Option(names = "--as", paramLabel = "ASN", description = "Lists only the hosts of this network, standbys last.")
    private @Nullable String asn;

    @Override
    public Integer call() throws IOException {
        Lab lab = Lab.open(common.directory);
        List<ProcessStatus> processes = new ArrayList<>();
        for (String name : asn == null ? List.of(Lab.ANY_PROCESS) : lab.getHostNames(Asn.parse(asn))) {
            processes.addAll(ProcessTable.selectProcess(lab, name));
        }
        ProcessTable.print(processes, common.isJson, spec.commandLine().getOut());
        return ExitCode.OK;
    }
}
