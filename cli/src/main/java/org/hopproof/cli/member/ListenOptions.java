package org.hopproof.cli.member;

import org.hopproof.core.BadInputException;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.http.api.HttpSettings;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The addresses of a new host. */
final class ListenOptions {
    @Option(
            names = "--peer-listen",
            paramLabel = "HOST:PORT",
            description = "Where to accept other members' questions. Default: 127.0.0.1:" + NodeConfig.DEFAULT_PEER_PORT
                    + ".")
    private @Nullable String peerListen;

    @Option(
            names = "--peer-address",
            paramLabel = "HOST:PORT",
            description = "The address that other members connect to. Default: that of --peer-listen.")
    private @Nullable String peerAddress;

    @Option(
            names = "--stream-listen",
            paramLabel = "HOST:PORT",
            description = "The stream protocol's listener. Default: 127.0.0.1:" + NodeConfig.DEFAULT_STREAM_PORT + ".")
    private @Nullable String streamListen;

    @Option(
            names = "--http-listen",
            paramLabel = "HOST:PORT",
            description = "The HTTP API's listener. Default: 127.0.0.1:" + HttpSettings.DEFAULT_PORT + ".")
    private @Nullable String httpListen;

    /** Overrides the addresses of {@code config} for which an option is given. */
    void applyTo(NodeConfig config) {
        config.peerListen = parseAddress("--peer-listen", peerListen, config.peerListen);
        config.streamListen = parseAddress("--stream-listen", streamListen, config.streamListen);
        setHttpListen(config, parseAddress("--http-listen", httpListen, config.http.listen()));
        if (peerAddress != null) {
            config.peerAddress = parseAddress("--peer-address", peerAddress, config.peerListen);
        } else if (peerListen != null && config.peerAddress != null) {
            config.peerAddress = new Address(config.peerAddress.host(), config.peerListen.port());
        }
        Address published = config.peerAddress == null ? config.peerListen : config.peerAddress;
        if (NodeFiles.isWildcard(published)) {
            throw new BadInputException("other members cannot connect to " + published
                    + "; give --peer-address with this machine's name or address");
        }
    }

    /** Puts {@code hostName} into each address of {@code config} that names another machine. */
    static void replaceHostName(NodeConfig config, String hostName) {
        config.peerListen = replaceHostName(config.peerListen, hostName);
        config.peerAddress = config.peerAddress == null ? null : replaceHostName(config.peerAddress, hostName);
        config.streamListen = replaceHostName(config.streamListen, hostName);
        setHttpListen(config, replaceHostName(config.http.listen(), hostName));
    }

    private static Address replaceHostName(Address address, String hostName) {
        boolean isLoopback = address.host().matches("127\\..*|::1|localhost");
        return isLoopback || NodeFiles.isWildcard(address) ? address : new Address(hostName, address.port());
    }

    private static void setHttpListen(NodeConfig config, Address listen) {
        HttpSettings http = config.http;
        config.http = new HttpSettings(listen, http.certificateFile(), http.keyFile(), http.hostNames());
    }

    private static Address parseAddress(String option, @Nullable String text, Address defaultAddress) {
        Address address = text == null ? defaultAddress : Address.parse(text);
        if (address.port() == 0) {
            throw new BadInputException(option + " " + text + ": port 0 cannot be given to clients");
        }
        return address;
    }
}
