package org.hopproof.labcli.lab;

import static org.hopproof.lab.cluster.ExampleTopology.LEFT_BACKBONE;
import static org.hopproof.lab.cluster.ExampleTopology.LEFT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.MULTIHOMED;
import static org.hopproof.lab.cluster.ExampleTopology.NON_MEMBER;
import static org.hopproof.lab.cluster.ExampleTopology.ORIGIN;
import static org.hopproof.lab.cluster.ExampleTopology.RIGHT_BACKBONE;
import static org.hopproof.lab.cluster.ExampleTopology.RIGHT_TRANSIT;
import static org.hopproof.lab.cluster.ExampleTopology.VERIFIER;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Reason;
import org.hopproof.core.verdict.Result;
import org.hopproof.core.verdict.Verdict;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.formats.text.ResultJson;
import org.hopproof.formats.text.ResultText;
import org.hopproof.gateway.client.VerifyClient;
import org.hopproof.http.api.ApiClient;
import org.hopproof.lab.cluster.ExampleTopology;
import org.hopproof.lab.cluster.Lab;
import org.hopproof.lab.cluster.LabOptions;
import org.hopproof.lab.cluster.Polling;
import org.hopproof.lab.workload.StoredLinkTokens;
import org.hopproof.net.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code demo} command. It prints what a real lab answers, and fails if that is not what the step describes. */
@Command(
        name = "demo",
        description = "Starts a small lab, shows valid, leaked and unknown paths, a policy change and a refused"
                + " probe, and stops the lab.")
public final class DemoCommand implements Callable<Integer> {
    private static final Duration TIMEOUT = Duration.ofSeconds(30);

    @Spec
    private CommandSpec spec;

    @Option(names = "--json", description = "Prints one JSON line for each step.")
    private boolean isJson;

    @Override
    public Integer call() throws IOException {
        LabOptions options = LabOptions.createLightweight();
        options.progress = spec.commandLine().getErr()::println;
        try (Lab lab = Lab.createTemporary(ExampleTopology.create(), options);
                VerifyClient client = new VerifyClient()) {
            new Steps(lab, client, spec.commandLine().getOut(), isJson).showAll();
        }
        options.progress.accept("Stopped the lab. For one that stays up: hopproof lab up --lab DIR --networks 1000");
        return ExitCode.OK;
    }

    private record Steps(Lab lab, VerifyClient client, PrintWriter output, boolean isJson) {
        void showAll() throws IOException {
            if (!isJson) {
                output.println("\nEach network knows only its own links, and has committed to them in the log.\n");
                output.println(ExampleTopology.DIAGRAM);
            }
            showVerdict(
                    "1. A route that goes up, across one peering and down is valid.",
                    Update.of(Role.PROVIDER, RIGHT_TRANSIT, RIGHT_BACKBONE, LEFT_BACKBONE, LEFT_TRANSIT, ORIGIN),
                    Verdict.VALID);
            Update leak = Update.of(Role.PROVIDER, RIGHT_TRANSIT, MULTIHOMED, LEFT_TRANSIT, ORIGIN);
            showVerdict("2. AS64505 passes a route from one provider to the other: a leak.", leak, Verdict.INVALID);
            showVerdict(
                    "3. AS64506 has no commitment, so its hop is unproven. Nothing is guessed.",
                    Update.of(Role.PROVIDER, RIGHT_TRANSIT, RIGHT_BACKBONE, LEFT_BACKBONE, LEFT_TRANSIT, NON_MEMBER),
                    Verdict.UNKNOWN);
            int epoch = new ApiClient(lab.getProfile(LEFT_TRANSIT))
                    .changePolicy(new PolicyChange().add(PolicyList.PROVIDERS, MULTIHOMED));
            showVerdict(
                    "4. AS64501 adds AS64505 as a provider, in epoch " + epoch + ". The path of step 2 again:",
                    leak,
                    Verdict.VALID);
            showProbe();
        }

        private void showVerdict(String title, Update update, Verdict expected) throws IOException {
            printStep(title, update, awaitResult(title, update, result -> result.verdict == expected));
        }

        private void showProbe() throws IOException {
            int answeredCount = 0;
            for (int guess : ExampleTopology.WRONG_GUESSES) {
                Update probe = Update.of(Role.OBSERVER, guess, ORIGIN);
                Result result = awaitResult("an answer to the probe", probe, any -> true);
                if (result.reason == Reason.BUDGET_EXCEEDED) {
                    String title = "5. AS64510 probes for the providers of AS64500 with invented paths. After "
                            + answeredCount + " wrong guesses, AS64500 refuses to answer.";
                    printStep(title, probe, result);
                    return;
                }
                answeredCount++;
            }
            throw new IOException(Asn.format(ORIGIN) + " answered all " + answeredCount + " guesses of the probe");
        }

        /** Asks again while a change spreads, or after a timeout: these processes skip the warm-up. */
        private Result awaitResult(String subject, Update update, Predicate<Result> isExpected) throws IOException {
            Update sent = update.copy();
            new StoredLinkTokens(lab).attachTokens(VERIFIER, sent);
            return Polling.waitForValue(
                    subject,
                    TIMEOUT,
                    () -> Optional.of(client.verify(lab.getRouterProfile(VERIFIER), sent, false)
                                    .join())
                            .filter(result -> result.reason != Reason.TIMEOUT && isExpected.test(result)));
        }

        private void printStep(String title, Update update, Result result) throws IOException {
            if (isJson) {
                ObjectNode step = Json.MAPPER.createObjectNode().put("step", title);
                step.putPOJO("as_path", Arrays.copyOf(update.path, update.pathLength));
                step.set("result", Json.MAPPER.readTree(ResultJson.format(result)));
                output.println(Json.MAPPER.writeValueAsString(step));
                return;
            }
            String path = IntStream.of(update.path)
                    .limit(update.pathLength)
                    .mapToObj(Integer::toUnsignedString)
                    .collect(Collectors.joining(" "));
            output.println(title);
            output.println("   verify --as " + VERIFIER + " --role " + Labels.format(update.role) + " " + path);
            ResultText.explain(result, update.role).forEach(line -> output.println("   " + line));
            output.println();
        }
    }
}
