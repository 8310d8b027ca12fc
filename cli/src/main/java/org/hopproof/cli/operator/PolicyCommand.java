package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.stream.IntStream;
import org.hopproof.cli.SecretOutput;
import org.hopproof.cli.TargetOptions;
import org.hopproof.cli.member.StoredPolicyCommand;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Role;
import org.hopproof.core.policy.Policy;
import org.hopproof.core.policy.Relation;
import org.hopproof.formats.input.PolicyReader;
import org.hopproof.formats.text.JsonValues;
import org.hopproof.formats.text.PolicyChange;
import org.hopproof.formats.text.PolicyFile;
import org.hopproof.formats.text.PolicyJson;
import org.hopproof.formats.text.PolicyList;
import org.hopproof.http.api.ApiClient;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code policy} commands. */
@Command(
        name = "policy",
        description = "Shows or changes a network's providers, peers and customers.",
        subcommands = StoredPolicyCommand.class)
public final class PolicyCommand {
    @Spec
    private CommandSpec spec;

    @Command(name = "show", description = "Prints the policy as a file that 'policy set' reads back.")
    void showPolicy(@Mixin RequestOptions options, @Mixin OutdatedOption outdated) throws IOException {
        JsonNode policy = options.target.readResource(outdated.appendTo("policy"), JsonNode.class);
        SecretOutput.restrictFile(spec.commandLine());
        PrintWriter output = spec.commandLine().getOut();
        if (options.isJson) {
            output.println(policy);
        } else {
            output.println("# Policy of AS" + policy.path("asn") + " at epoch " + policy.path("epoch") + ", version "
                    + policy.path("version") + ". It is secret. Apply an edited copy with 'hopproof policy set FILE'.");
            output.print(PolicyFile.formatResponse(policy));
            output.flush();
        }
    }

    @Command(
            name = "history",
            description = "Lists the last 20 policies, each with its difference from the one before.")
    void showHistory(@Mixin RequestOptions options, @Mixin OutdatedOption outdated) throws IOException {
        JsonNode history = options.target.readResource(outdated.appendTo("policy/history"), JsonNode.class);
        SecretOutput.restrictFile(spec.commandLine());
        spec.commandLine().getOut().println(options.isJson ? history : HistoryText.format(history.path("versions")));
    }

    @Command(name = "rollback", description = "Commits the lists of an earlier policy, as a new version.")
    void rollBackPolicy(
            @Mixin ChangeOptions options,
            @Parameters(paramLabel = "VERSION", description = "As 'policy history' prints it.") long version)
            throws IOException {
        options.submitRollback(version);
    }

    @Command(
            name = "suggest",
            description =
                    "Prints the policy that the routers' routes and stated roles imply, as a file for 'policy set'.")
    void suggestPolicy(
            @Mixin TargetOptions target, @Option(names = "--json", description = "Prints JSON.") boolean isJson)
            throws IOException {
        JsonNode suggestion = target.readResource("policy/suggestion", JsonNode.class);
        SecretOutput.restrictFile(spec.commandLine());
        spec.commandLine()
                .getOut()
                .println(
                        isJson
                                ? suggestion.toString()
                                : SuggestionText.format(suggestion).strip());
    }

    @Command(
            name = "set",
            description = "Replaces the lists that a file or the options give. An omitted list stays as it is.")
    void setPolicy(@Mixin ChangeOptions options, @Mixin ListOptions lists, @Mixin FileArgument argument)
            throws IOException {
        Path file = argument.findFile();
        PolicyChange change = file == null ? new PolicyChange() : PolicyReader.readPolicyFile(file, options.getAsn());
        lists.parseReplacements().forEach(change::set);
        if (change.isEmpty()) {
            throw new BadInputException("give a policy file, or --providers, --peers or --customers");
        }
        options.submitChange(change);
    }

    @Command(
            name = "reset-claim",
            description = "Claims again that no provider is outside the directory. Soon after a provider was listed,"
                    + " this shows which one it is.")
    void resetClaim(@Mixin RecommitOptions options) throws IOException {
        options.submitChange("policy/reset-claim", "It claims that no provider is outside the directory.");
    }

    @Command(name = "add", description = "Adds neighbors, all of them in one epoch.")
    void addNeighbors(@Mixin ChangeOptions options, @Mixin ListOptions lists) throws IOException {
        PolicyChange change = new PolicyChange();
        requireLists(lists).forEach(change::add);
        options.submitChange(change);
    }

    @Command(name = "remove", description = "Removes neighbors, all of them in one epoch.")
    void removeNeighbors(@Mixin ChangeOptions options, @Mixin ListOptions lists) throws IOException {
        PolicyChange change = new PolicyChange();
        requireLists(lists).forEach(change::remove);
        options.submitChange(change);
    }

    @Command(
            name = "import",
            description = "Sets all three lists from a CAIDA as-rel file, or the providers from the ASPA records in"
                    + " the JSON output of Routinator, rpki-client or FORT.")
    void importPolicy(@Mixin ChangeOptions options, @Mixin FileArgument argument) throws IOException {
        Path file = argument.findFile();
        if (file == null) {
            throw new BadInputException("give the as-rel or ASPA JSON file to import");
        }
        options.submitChange(PolicyReader.importPolicy(file, options.getAsn(), Instant.now()));
    }

    @Command(
            name = "learn-peers",
            description =
                    "Adds as peers the unlisted clients of a route server: those that the routers have a route from,"
                            + " or those in an IX-F member export.")
    void learnPeers(@Mixin ChangeOptions options, @Mixin FileArgument argument) throws IOException {
        Path file = argument.findFile();
        ApiClient client = options.createClient();
        JsonNode current = client.get("policy", JsonNode.class);
        Policy policy = PolicyJson.read(current);
        int[] candidates = file == null
                ? listRouteServerClients(client.get("policy/suggestion", JsonNode.class))
                : PolicyReader.readRouteServerPeers(file, policy.asn());
        int[] unlisted = IntStream.of(candidates)
                .filter(asn -> policy.getRelation(asn) == Relation.NONE)
                .toArray();
        options.submitChange(
                new PolicyChange().add(PolicyList.PEERS, unlisted),
                current.path("version").asLong());
    }

    /** The suggestion lists a server that inserts its ASN as a provider, if a router names it. */
    private static int[] listRouteServerClients(JsonNode suggestion) {
        Policy suggested = PolicyJson.read(suggestion.path("policy"));
        return suggestion
                .path("neighbors")
                .valueStream()
                .filter(neighbor -> neighbor.path("roles").size() == 1
                        && neighbor.path("roles").path(0).asText().equals(Labels.format(Role.ROUTE_SERVER)))
                .mapToInt(neighbor -> JsonValues.readAsn("asn", neighbor.path("asn")))
                .filter(asn -> suggested.getRelation(asn) == Relation.PEER)
                .toArray();
    }

    private static Map<PolicyList, int[]> requireLists(ListOptions options) {
        Map<PolicyList, int[]> lists = options.parseLists();
        if (lists.values().stream().allMatch(asns -> asns.length == 0)) {
            throw new BadInputException("give at least one ASN with --providers, --peers or --customers");
        }
        return lists;
    }

    /** A file, given by position or by option. */
    static final class FileArgument {
        @Parameters(arity = "0..1", paramLabel = "FILE", description = "The file to read.")
        private @Nullable Path positionalFile;

        @Option(
                names = {"--file", "--input"},
                paramLabel = "FILE",
                description = "The same as the FILE argument.")
        private @Nullable Path optionFile;

        @Nullable
        Path findFile() {
            if (positionalFile != null && optionFile != null) {
                throw new BadInputException("two files are given: " + positionalFile + " and " + optionFile);
            }
            return positionalFile == null ? optionFile : positionalFile;
        }
    }
}
