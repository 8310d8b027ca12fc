package org.hopproof.cli.member;

/** Selects one of a node's networks. */
final class NetworkOption {
    @Option(names = "--as", paramLabel = "ASN", description = "The network, if the node runs several.")
    @Nullable
    String asnText;
}
