package org.hopproof.cli.operator;

import org.hopproof.cli.TargetOptions;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The node that a command sends its request to, and the format in which it prints the response. */
final class RequestOptions {
    @Mixin
    TargetOptions target;

    @Option(names = "--json", description = "Prints JSON.")
    boolean isJson;
}
