package org.hopproof.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.hopproof.cli.TargetOptions;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.net.Json;
import org.hopproof.prover.budget.Budget;
import org.hopproof.prover.budget.LinkTokenList;
import org.hopproof.router.tokens.RouteServer;
import org.hopproof.router.tokens.TokenConfig;
import org.hopproof.router.tokens.VendorTokenConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code tokens} commands. */
@Command(name = "tokens", description = "Exports or rotates the link tokens that a network's routers attach to routes.")
public final class TokensCommand {
    static final String EXPORT_INSTRUCTION = "Run 'hopproof tokens export' and load the result into each router.";

    @Spec
    private CommandSpec spec;

    enum ConfigFormat {
        BIRD,
        FRR,
        JUNOS,
        IOSXR,
        EOS,
        SROS,
        OPENBGPD,
        JSON
    }

    static final class ExportOptions {
        @Option(
                names = "--format",
                paramLabel = "FORMAT",
                description = "bird (the default), frr, junos, iosxr, eos, sros, openbgpd or json.")
        private ConfigFormat format = ConfigFormat.BIRD;

        @Option(names = "--json", description = "The same as --format json.")
        private boolean isJson;

        @Option(
                names = "--output",
                paramLabel = "FILE",
                description = "Replaces FILE atomically. It keeps its owner and group, and nobody else can read it.")
        private @Nullable Path outputFile;
    }

    static final class RotateOptions {
        @Option(
                names = "--overlap",
                paramLabel = "DURATION",
                description = "How long the replaced tokens keep working, such as 36h, or 0. Default: 7d.")
        private @Nullable String overlap;

        @Option(names = "--json", description = "Prints JSON.")
        private boolean isJson;
    }

    @Command(name = "export", description = "Prints router configuration that attaches the current tokens.")
    void exportTokens(
            @Mixin TargetOptions target,
            @Mixin ExportOptions options,
            @Mixin RouteServerOption routeServerOption,
            @Mixin OutdatedOption outdated)
            throws IOException {
        ConfigFormat format = options.isJson ? ConfigFormat.JSON : options.format;
        if (format == ConfigFormat.JSON && routeServerOption.isPresent()) {
            throw new BadInputException("--route-server does not apply to --format json, which only lists the links");
        }
        Path file = options.outputFile;
        if (file != null) {
            TokenFile.checkOutputFile(file);
        }
        LinkTokenList tokens = target.readResource(outdated.appendTo("tokens"), LinkTokenList.class);
        List<RouteServer> routeServers = routeServerOption.readRouteServers(Asn.fromLong(tokens.asn()));
        String text = switch (format) {
            case BIRD -> TokenConfig.formatBird(tokens, routeServers);
            case FRR -> TokenConfig.formatFrr(tokens, routeServers);
            case JUNOS -> VendorTokenConfig.formatJunos(tokens, routeServers);
            case IOSXR -> VendorTokenConfig.formatIosXr(tokens, routeServers);
            case EOS -> VendorTokenConfig.formatEos(tokens, routeServers);
            case SROS -> VendorTokenConfig.formatSros(tokens, routeServers);
            case OPENBGPD -> VendorTokenConfig.formatOpenBgpd(tokens, routeServers);
            case JSON -> Json.MAPPER.writeValueAsString(tokens) + "\n";
        };
        if (file == null) {
            spec.commandLine().getOut().print(text);
            spec.commandLine().getOut().flush();
        } else {
            PosixFileAttributes written = TokenFile.writeTokens(file, text.getBytes(StandardCharsets.US_ASCII));
            spec.commandLine()
                    .getErr()
                    .println("Wrote the tokens of " + tokens.links().size() + " links to " + file + " ("
                            + written.owner().getName() + ":" + written.group().getName() + " "
                            + PosixFilePermissions.toString(written.permissions()) + ")");
        }
    }

    @Command(
            name = "rotate",
            description =
                    "Draws a new token key. Export and load the tokens before the overlap ends. During an overlap, another rotation needs --force or --overlap 0.")
    void rotateTokens(@Mixin TargetOptions target, @Mixin RotateOptions options, @Mixin ForceOption force)
            throws IOException {
        Duration overlap = options.overlap == null ? Budget.DEFAULT_OVERLAP : parseOverlap(options.overlap);
        JsonNode result = target.createClient()
                .post(force.appendTo("tokens/rotate"), Map.of("overlap_seconds", overlap.toSeconds()), JsonNode.class);
        PrintWriter output = spec.commandLine().getOut();
        if (options.isJson) {
            output.println(result);
            return;
        }
        output.println("AS" + result.path("asn")
                + (result.path("is_repetition").asBoolean()
                        ? " already has a new token key, from a recent rotation with this overlap."
                        : " has a new token key.")
                + " The previous tokens "
                + (result.hasNonNull("overlap_end")
                        ? "work until " + result.path("overlap_end").asText()
                        : "no longer work")
                + ". " + EXPORT_INSTRUCTION);
    }

    private static Duration parseOverlap(String text) {
        Duration overlap = Durations.parseDuration(text);
        if (overlap == null) {
            throw new BadInputException("--overlap '" + text + "' is not a duration such as 90s, 15m, 36h, 7d or 0");
        }
        return overlap;
    }
}
