package org.hopproof.labcli.lab;

import java.io.IOException;
import java.nio.file.Path;
import org.hopproof.lab.cluster.Lab;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code lab} commands that inject faults or stop the lab. */
@Command(
        name = "lab",
        description = "Runs a federation of real processes on this machine and injects faults.",
        subcommands = {LabUpCommand.class, LabStatusCommand.class})
public final class LabCommand {
    @Spec
    private CommandSpec spec;

    /** The options of every {@code lab} command. */
    static final class CommonOptions {
        @Option(names = "--lab", required = true, paramLabel = "DIR", description = "The lab's directory.")
        Path directory;

        @Option(names = "--json", description = "Prints the processes as JSON.")
        boolean isJson;
    }

    /** The arguments of a fault. */
    static final class Target {
        @Mixin
        CommonOptions common;

        @Parameters(
                paramLabel = "NAME",
                description =
                        "A process from 'lab status', such as host-0 or log-1. restart and heal also take '*' for all.")
        String name;
    }

    @FunctionalInterface
    private interface Fault {
        void apply(Lab lab, String name) throws IOException;
    }

    @Command(name = "kill", description = "Ends a process with SIGKILL.")
    void killProcess(@Mixin Target target) throws IOException {
        applyFault(target, Lab::kill);
    }

    @Command(name = "pause", description = "Suspends a process with SIGSTOP.")
    void pauseProcess(@Mixin Target target) throws IOException {
        applyFault(target, Lab::pause);
    }

    @Command(name = "resume", description = "Continues a paused process.")
    void resumeProcess(@Mixin Target target) throws IOException {
        applyFault(target, Lab::resume);
    }

    @Command(name = "restart", description = "Starts a process again on its data, and waits until it is ready.")
    void restartProcess(@Mixin Target target) throws IOException {
        applyFault(target, (lab, name) -> {
            if (name.equals(Lab.ANY_PROCESS)) {
                lab.stop();
                lab.heal(name);
                lab.startStoppedProcesses();
                lab.awaitAllReady(spec.commandLine().getErr()::println);
            } else if (!lab.restart(name)) {
                spec.commandLine()
                        .getErr()
                        .println(name + " has started, and becomes ready once it reaches a quorum of the log");
            }
        });
    }

    @Command(name = "isolate", description = "Cuts a process off from the other processes. Routers still reach it.")
    void isolateProcess(@Mixin Target target) throws IOException {
        applyFault(target, Lab::isolate);
    }

    @Command(name = "heal", description = "Ends the partitions and delays of a process.")
    void healProcess(@Mixin Target target) throws IOException {
        applyFault(target, Lab::heal);
    }

    @Command(name = "down", description = "Stops every process. The directory is kept.")
    void stopLab(@Mixin CommonOptions common) throws IOException {
        Lab lab = Lab.open(common.directory);
        lab.stop();
        ProcessTable.print(lab.getProcesses(), common.isJson, spec.commandLine().getOut());
    }

    private void applyFault(Target target, Fault fault) throws IOException {
        Lab lab = Lab.open(target.common.directory);
        fault.apply(lab, target.name);
        ProcessTable.print(
                ProcessTable.selectProcess(lab, target.name),
                target.common.isJson,
                spec.commandLine().getOut());
    }
}
