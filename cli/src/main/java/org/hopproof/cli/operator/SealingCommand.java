package org.hopproof.cli.operator;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code sealing} commands. */
@Command(
        name = "sealing",
        description = "Chooses whether the relays hold a network's answers, encrypted under its tokens.")
public final class SealingCommand {
    @Command(
            name = "enable",
            description = "Commits a sealed epoch, which also covers the customers added since the last.")
    void enableSealing(@Mixin RecommitOptions options) throws IOException {
        options.submitChange(
                "sealing/enable",
                "Sealing is enabled; 'hopproof status' shows the bundle. Sealed answers need the tokens' second halves. "
                        + TokensCommand.EXPORT_INSTRUCTION);
    }

    @Command(name = "disable", description = "Commits an epoch without sealed answers, so that verifiers ask the node.")
    void disableSealing(@Mixin RecommitOptions options) throws IOException {
        options.submitChange(
                "sealing/disable",
                "Sealing is disabled. The tokens' second halves now only delay verifiers. "
                        + TokensCommand.EXPORT_INSTRUCTION);
    }
}
