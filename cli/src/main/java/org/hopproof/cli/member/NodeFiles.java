package org.hopproof.cli.member;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.gateway.client.ClientProfile;
import org.hopproof.gateway.daemon.NodeConfig;
import org.hopproof.net.Address;
import org.hopproof.net.Identity;
import org.hopproof.node.store.Access;
import org.hopproof.node.store.NodeStore;
import org.hopproof.node.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** The files of a node on this machine, found through its configuration. */
record NodeFiles(NodeConfig config) {
    static NodeFiles load(Path configFile) throws IOException {
        return new NodeFiles(NodeConfig.load(configFile));
    }

    Path getDataDirectory() {
        return config.resolvePath(config.dataDirectory);
    }

    Path getHostKeyFile() {
        return getDataDirectory().resolve(NodeConfig.IDENTITY_FILE_NAME);
    }

    /** Returns where {@code init} writes the profile with {@code access}. */
    Path getProfileFile(Access access) {
        return config.resolvePath(access.name().toLowerCase(Locale.ROOT) + ".toml");
    }

    NodeStore openStore() throws IOException {
        return NodeStore.open(getDataDirectory());
    }

    /** Returns a profile with this node's addresses and host key. */
    ClientProfile createProfile(int asn, String credential) throws IOException {
        return new ClientProfile(
                asn,
                getClientAddress(config.streamListen),
                getClientAddress(config.http.listen()),
                Identity.load(getHostKeyFile()).getFingerprint(),
                credential);
    }

    private Address getClientAddress(Address listen) {
        if (!isWildcard(listen)) {
            return listen;
        }
        return new Address(config.peerAddress == null ? "127.0.0.1" : config.peerAddress.host(), listen.port());
    }

    static boolean isWildcard(Address address) {
        return address.host().matches("[0.:]+");
    }

    /** Returns the network of {@code --as}, which may be omitted if the store holds only one. */
    static StoredNetwork selectNetwork(NodeStore store, @Nullable String asnText) throws IOException {
        List<StoredNetwork> networks = store.loadNetworks();
        if (asnText == null) {
            if (networks.size() != 1) {
                throw new BadInputException("this node runs " + networks.size() + " networks; select one with --as");
            }
            return networks.get(0);
        }
        int asn = Asn.parse(asnText);
        return networks.stream()
                .filter(network -> network.asn() == asn)
                .findFirst()
                .orElseThrow(() -> new BadInputException("this node does not run " + Asn.format(asn)));
    }
}
