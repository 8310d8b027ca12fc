package org.hopproof.cli;

import org.hopproof.core.BadInputException;
import picocli.CommandLine.Option;

/** Whether a command acts as the routers of a lab and attaches their link tokens. */
public final class LinkTokenOption {
    @Option(
            names = "--link-tokens",
            description = "Attaches the tokens that the routers of a path's real links would. The default in a lab.")
    private boolean isRequested;

    @Option(names = "--no-link-tokens", description = "Sends each update as it is.")
    private boolean isDisabled;

    /** Returns whether to attach tokens. Only a lab has the tokens of every network. */
    public boolean isEnabled(boolean isLab) {
        if (isRequested && isDisabled) {
            throw new BadInputException("--link-tokens and --no-link-tokens exclude each other");
        }
        if (isRequested && !isLab) {
            throw new BadInputException("--link-tokens needs --lab");
        }
        return isLab && !isDisabled;
    }
}
