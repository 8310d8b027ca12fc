package org.hopproof.labcli.lab;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.ProcessStatus;
import org.hopproof.net.Json;

/** Prints a lab's processes. */
final class ProcessTable {
    private static final String ROW_FORMAT = "%-9s %-9s %8s %8s %10s  %s";

    private ProcessTable() {}

    /** Returns the process {@code name}, or every process for {@link Lab#ANY_PROCESS}. */
    static List<ProcessStatus> selectProcess(Lab lab, String name) throws IOException {
        return lab.getProcesses().stream()
                .filter(process ->
                        name.equals(Lab.ANY_PROCESS) || process.name().equals(name))
                .toList();
    }

    static void print(List<ProcessStatus> processes, boolean isJson, PrintWriter output) throws IOException {
        if (isJson) {
            output.println(Json.MAPPER.writeValueAsString(Map.of("processes", processes)));
            return;
        }
        output.println(ROW_FORMAT.formatted("NAME", "STATE", "PID", "CPU (s)", "RSS (MiB)", "ROLE"));
        for (ProcessStatus process : processes) {
            output.println(ROW_FORMAT.formatted(
                    process.name(),
                    process.state(),
                    process.pid() == null ? "-" : process.pid(),
                    String.format(Locale.ROOT, "%.1f", process.cpuMillis() / 1000.0),
                    process.residentBytes() >> 20,
                    describeRole(process)));
        }
    }

    private static String describeRole(ProcessStatus process) {
        if (process.kind() == ProcessKind.LOG) {
            return process.leader() ? "log leader" : "log replica";
        }
        return process.kind() == ProcessKind.RELAY
                ? "relay"
                : process.networkCount() + (process.networkCount() == 1 ? " network" : " networks") + ", HTTP on "
                        + process.httpAddress();
    }
}
