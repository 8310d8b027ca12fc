package org.hopproof.cli.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.hopproof.cli.TargetOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.http.api.ApiClient;
import org.hopproof.http.api.FilterEndpoint.Report;
import org.hopproof.net.Clock;
import org.hopproof.router.facts.RouteFilter;
import org.hopproof.router.filters.FilterFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code enforcement filters} command. */
@Command(name = "filters", description = "Prints a router's import filter for the current leaks, or keeps it loaded.")
final class FiltersCommand implements Callable<Integer> {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration EXEC_TIMEOUT = Duration.ofMinutes(5);
    private static final long RETRY_MILLIS = 1000;

    @Spec
    private CommandSpec spec;

    @Mixin
    private TargetOptions target;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            required = true,
            description = "frr, bird, junos, iosxr, eos, sros or openbgpd.")
    private FilterFormat format;

    @Option(
            names = "--router",
            paramLabel = "ADDRESS",
            description = "Follows this router's mode. Default: the network's.")
    private @Nullable String router;

    @Option(names = "--output", paramLabel = "FILE", description = "Replaces FILE atomically, before any --exec.")
    private @Nullable Path outputFile;

    @Option(
            names = "--exec",
            paramLabel = "COMMAND",
            description = "A shell command that loads the filter, which is its standard input.")
    private @Nullable String command;

    @Option(
            names = "--watch",
            description = "Repeats that on each change or mismatch, and empties the filter when it is stopped.")
    private boolean isWatching;

    @Option(
            names = "--hold-time",
            paramLabel = "DURATION",
            description = "With --watch: empties the filter when no host has responded for this long. Default: 20s.")
    private String holdTimeText = "20s";

    @Option(names = "--empty", description = "A filter that denies nothing, to load first or last. It needs no node.")
    private boolean isEmpty;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Duration holdTime = Durations.parseDuration(holdTimeText);
        if (holdTime == null || holdTime.toDays() > 365) {
            throw new BadInputException(
                    "--hold-time '" + holdTimeText + "' is not a duration from 0 to 365d, such as 20s");
        }
        if (isWatching && isEmpty) {
            throw new BadInputException("--watch and --empty exclude each other");
        }
        if (outputFile != null) {
            TokenFile.checkOutputFile(outputFile);
        }
        if (isWatching) {
            return watchFilter(holdTime);
        }
        if (isEmpty) {
            loadFilter(null, format.formatFilter(RouteFilter.EMPTY));
        } else {
            loadFilter(
                    null,
                    target.createReadClient()
                            .get(formatPath(null), Report.class)
                            .configuration());
        }
        return ExitCode.OK;
    }

    private String formatPath(@Nullable String knownVersion) {
        return "enforcement/filters?format=" + Labels.format(format)
                + LeakFilterOptions.formatParameter("router", router)
                + LeakFilterOptions.formatParameter("after", knownVersion);
    }

    /** A rotation rewrites the profile, so it is read again after each failed request. */
    private FilterWatcher.Host createHost(int hostIndex, ClientProfile firstProfile) {
        ClientProfile[] profile = {firstProfile};
        return knownVersion -> {
            try {
                return new ApiClient(profile[0], REQUEST_TIMEOUT).get(formatPath(knownVersion), Report.class);
            } catch (IOException e) {
                try {
                    profile[0] = target.loadAllProfiles().get(hostIndex);
                } catch (IOException | BadInputException unreadable) {
                    throw new IOException(e.getMessage() + "; " + unreadable.getMessage(), e);
                }
                throw e;
            }
        };
    }

    private int watchFilter(Duration holdTime) throws IOException, InterruptedException {
        List<ClientProfile> profiles = target.loadAllProfiles();
        List<FilterWatcher.Host> hosts = IntStream.range(0, profiles.size())
                .mapToObj(index -> createHost(index, profiles.get(index)))
                .toList();
        FilterWatcher watcher = new FilterWatcher(
                hosts,
                this::loadFilter,
                format.formatFilter(RouteFilter.EMPTY),
                holdTime,
                Clock.SYSTEM,
                warning -> spec.commandLine().getErr().println("warning: " + warning));
        Runtime.getRuntime().addShutdownHook(new Thread(watcher::stop, "filter-removal"));
        ExecutorService executor = Executors.newCachedThreadPool(new DefaultThreadFactory("filter-host", true));
        try {
            CompletionService<Integer> followers = new ExecutorCompletionService<>(executor);
            IntStream.range(0, hosts.size()).forEach(index -> followers.submit(() -> followHost(watcher, index)));
            return followers.take().get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e.getCause());
        } finally {
            executor.shutdownNow();
        }
    }

    /** Returns the exit status once the output is closed. */
    private int followHost(FilterWatcher watcher, int hostIndex) throws InterruptedException {
        while (!spec.commandLine().getOut().checkError()) {
            if (!watcher.runStep(hostIndex)) {
                Thread.sleep(RETRY_MILLIS);
            }
        }
        return ExitCode.OK;
    }

    private void loadFilter(@Nullable String loaded, String configuration) throws IOException {
        if (outputFile != null) {
            TokenFile.writeTokens(outputFile, configuration.getBytes(US_ASCII));
        }
        if (command != null) {
            runCommand(command, loaded == null ? configuration : format.formatChange(loaded, configuration));
        } else if (outputFile == null) {
            spec.commandLine().getOut().print(configuration);
            spec.commandLine().getOut().flush();
        }
    }

    /** The input is a file, so that a command that does not read it cannot block this process. */
    private static void runCommand(String script, String input) throws IOException {
        Path inputFile = Files.createTempFile("hopproof-filter", ".conf");
        try {
            Process process = new ProcessBuilder("sh", "-c", script)
                    .redirectInput(Files.writeString(inputFile, input).toFile())
                    .redirectOutput(Redirect.INHERIT)
                    .redirectError(Redirect.INHERIT)
                    .start();
            if (!process.waitFor(EXEC_TIMEOUT.toSeconds(), TimeUnit.SECONDS)) {
                process.descendants().forEach(ProcessHandle::destroyForcibly);
                process.destroyForcibly();
                throw new IOException("--exec did not end within " + EXEC_TIMEOUT.toMinutes() + " minutes");
            }
            if (process.exitValue() != 0) {
                throw new IOException("--exec ended with status " + process.exitValue());
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("--exec was interrupted");
        } finally {
            Files.deleteIfExists(inputFile);
        }
    }
}
