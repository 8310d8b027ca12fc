package org.hopproof.labcli.lab;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.path.Asn;
import org.hopproof.daemon.NodeConfig;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.topology.Topology;
import org.hopproof.net.Address;
import org.hopproof.router.bgp.BgpSettings;
import org.hopproof.router.bmp.BmpSettings;
import org.hopproof.router.rtr.RtrSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code lab up} that let real routers connect to one network. */
final class RouterOptions {
    @Option(names = "--router-as", paramLabel = "ASN", description = "Opens BGP and BMP listeners for this network.")
    private @Nullable String asnText;

    @Option(
            names = "--router",
            paramLabel = "IP",
            description = "With --router-as: an address that may connect (default: 127.0.0.1).")
    private List<String> routers = List.of("127.0.0.1");

    @Option(
            names = "--bgp-listen",
            paramLabel = "ADDRESS",
            description = "With --router-as: a BGP listener (default: 127.0.0.1:1790).")
    private List<String> bgpListen = List.of();

    @Option(
            names = "--bmp-listen",
            paramLabel = "ADDRESS",
            description = "With --router-as: a BMP listener (default: 127.0.0.1:11019).")
    private List<String> bmpListen = List.of();

    @Option(
            names = "--rtr-listen",
            paramLabel = "ADDRESS",
            description = "With --router-as: an RTR listener (default: none).")
    private List<String> rtrListen = List.of();

    /** Checks the options and returns the edit that adds the listeners to the network's host. */
    BiConsumer<HostSpec, NodeConfig> createConfigurer(Topology topology, Consumer<String> progress) {
        if (asnText == null) {
            if (!bgpListen.isEmpty() || !bmpListen.isEmpty() || !rtrListen.isEmpty()) {
                throw new BadInputException("--bgp-listen, --bmp-listen and --rtr-listen need --router-as");
            }
            return (host, config) -> {};
        }
        int asn = Asn.parse(asnText);
        int index = topology.findIndex(asn);
        if (index < 0 || !topology.isMember(index)) {
            throw new BadInputException("--router-as " + Asn.format(asn) + " runs no node in this topology");
        }
        BgpSettings bgp = BgpSettings.of(asn, parseAddresses(bgpListen, BgpSettings.DEFAULT_LISTEN), routers);
        BmpSettings bmp = BmpSettings.of(asn, parseAddresses(bmpListen, BmpSettings.DEFAULT_LISTEN), routers);
        List<RtrSettings> rtr = rtrListen.isEmpty()
                ? List.of()
                : List.of(new RtrSettings(Asn.toLong(asn), parseAddresses(rtrListen, List.of()), routers));
        return (host, config) -> {
            if (IntStream.of(host.asns()).anyMatch(hosted -> hosted == asn)) {
                config.bgp = List.of(bgp);
                config.bmp = List.of(bmp);
                config.rtr = rtr;
                progress.accept(host.name() + " accepts the routers " + routers + " of " + Asn.format(asn) + ": BGP on "
                        + bgp.listen() + ", BMP on " + bmp.listen());
            }
        };
    }

    private static List<Address> parseAddresses(List<String> texts, List<Address> defaults) {
        return texts.isEmpty() ? defaults : texts.stream().map(Address::parse).toList();
    }
}
