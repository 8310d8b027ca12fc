package org.hopproof.cli.routers;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.hopproof.lab.cluster.Polling;

/**
 * A private machine for a test: network, process and mount namespaces of its own. Every process in it ends when it is
 * closed or the test's JVM exits, because its first process then reads the end of its standard input.
 */
final class Namespace implements AutoCloseable {
    /** {@code -Dhopproof.timeout=SECONDS} makes a failing test end sooner. */
    static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("hopproof.timeout", 180));

    private final Path directory;
    private final Process holder;
    private final long initPid;

    /** Commands run in {@code directory}. */
    Namespace(Path directory) throws IOException {
        this.directory = directory;
        holder = new ProcessBuilder(
                        "unshare",
                        "--net",
                        "--pid",
                        "--fork",
                        "--mount-proc",
                        "--kill-child",
                        "sh",
                        "-c",
                        "echo; read x")
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (holder.getInputStream().read() < 0) {
            throw new IOException("unshare could not create the namespaces");
        }
        initPid = holder.children().findAny().orElseThrow().pid();
        runScript("ip link set lo up");
    }

    /** Returns whether this user can create namespaces and every one of {@code programs} is installed. */
    static boolean isSupported(String... programs) throws IOException, InterruptedException {
        String script = "unshare --net true && for program; do command -v \"$program\" || exit 1; done";
        List<String> command = new ArrayList<>(List.of("sh", "-c", script, "sh"));
        command.addAll(List.of(programs));
        return new ProcessBuilder(command).start().waitFor() == 0;
    }

    /** Joins the two namespaces by a link whose ends are called {@code linkName} and have no address. */
    void connectTo(Namespace other, String linkName) throws IOException {
        String script = "ip link add name %1$s netns %2$d type veth peer name %1$s netns %3$d";
        // The process ids are those of the test's own namespace, so only the network namespace is entered.
        readOutput(new ProcessBuilder(
                "nsenter",
                "--target",
                "" + initPid,
                "--net",
                "sh",
                "-c",
                script.formatted(linkName, initPid, other.initPid)));
        for (Namespace end : List.of(this, other)) {
            end.runScript("echo 0 >/proc/sys/net/ipv6/conf/%1$s/accept_dad; ip link set %1$s addrgenmode none up"
                    .formatted(linkName));
        }
    }

    /** Runs a shell script to its end and returns its output. A status other than 0 is an error. */
    String runScript(String script) throws IOException {
        return readOutput(createProcess(script));
    }

    /** Returns each script and its output, even if it fails. One that runs for 20 s is killed, since its daemon may hang. */
    String runDiagnosticScripts(String label, List<String> scripts) throws IOException {
        StringBuilder output = new StringBuilder();
        for (String script : scripts) {
            output.append("\n[%s] %s\n".formatted(label, script));
            output.append(runScript(
                    "timeout -s KILL 20 sh -c '%s' || echo exit status $?".formatted(script.replace("'", "'\\''"))));
        }
        return output.toString();
    }

    /** Starts a program whose output goes to {@code name.log}, and returns its process id in this namespace. */
    String startProgram(String name, String command) throws IOException {
        return runScript(command + " >>" + name + ".log 2>&1 </dev/null & echo $!")
                .strip();
    }

    /** As {@link #startProgram(String, String)}, but the program has the network of {@code networkOwner}. */
    String startProgram(String name, String command, Namespace networkOwner) throws IOException {
        ProcessBuilder builder = createProcess(command + " >>" + name + ".log 2>&1 </dev/null & echo $!");
        builder.command().set(builder.command().indexOf("--net"), "--net=/proc/" + networkOwner.initPid + "/ns/net");
        return readOutput(builder).strip();
    }

    /** Sends {@code signal} to a process from {@link #startProgram}, and waits for its end. */
    void stopProgram(String pid, String signal) throws IOException {
        runScript("kill -%1$s %2$s; while grep -qs '^State:.[^Z]' /proc/%2$s/status; do sleep 0.1; done"
                .formatted(signal, pid));
    }

    /** Repeats {@code script} until its output matches {@code pattern} somewhere, and returns that output. */
    String waitForOutput(String script, String pattern) throws IOException {
        String[] output = {""};
        try {
            Polling.waitUntil("'" + pattern + "' from: " + script, TIMEOUT, () -> {
                output[0] = runScript("(" + script + ") || true");
                return output[0].matches("(?s).*?(?:" + pattern + ").*");
            });
        } catch (IOException e) {
            throw new IOException(e.getMessage() + "\nLast output:\n" + output[0] + runScript("tail -n 20 *.log"), e);
        }
        return output[0];
    }

    void writeFile(String name, String content) throws IOException {
        Files.writeString(directory.resolve(name), content);
    }

    private ProcessBuilder createProcess(String script) {
        return new ProcessBuilder(
                "nsenter",
                "--target",
                "" + initPid,
                "--net",
                "--pid",
                "--mount",
                "--wd=" + directory,
                "sh",
                "-ec",
                script);
    }

    private static String readOutput(ProcessBuilder builder) throws IOException {
        Process process = builder.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(
                    builder.command().get(builder.command().size() - 1).replaceAll("-cp '.*?' ", "") + " failed: "
                            + output);
        }
        return output;
    }

    @Override
    public void close() throws IOException {
        holder.getOutputStream().close();
        holder.onExit().join();
    }
}
