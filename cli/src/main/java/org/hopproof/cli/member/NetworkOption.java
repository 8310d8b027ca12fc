package org.hopproof.cli.member;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects one of a node's networks. */
final class NetworkOption {
    @Option(names = "--as", paramLabel = "ASN", description = "The network, if the node runs several.")
    @Nullable
    String asnText;
}
