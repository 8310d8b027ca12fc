package org.hopproof.cli.log;

import org.hopproof.core.BadInputException;
import org.hopproof.net.Address;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The addresses of a new replica or relay. */
public final class ListenOptions {
    @Option(
            names = "--address",
            required = true,
            paramLabel = "HOST:PORT",
            description = "The address that the federation's other processes connect to.")
    private String addressText;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "The address to bind. Default: that of --address.")
    private @Nullable String listenText;

    @Option(
            names = "--metrics-listen",
            paramLabel = "HOST:PORT",
            description = "The address that serves Prometheus metrics. Default: none.")
    private @Nullable String metricsText;

    public Address getAddress() {
        Address address = Address.parse(addressText);
        if (address.port() == 0 || address.host().matches("[0.:]+")) {
            throw new BadInputException("others cannot connect to --address " + address
                    + "; give this machine's name or address and a port");
        }
        return address;
    }

    public Address getListenAddress() {
        return listenText == null ? getAddress() : Address.parse(listenText);
    }

    public @Nullable Address findMetricsAddress() {
        return metricsText == null ? null : Address.parse(metricsText);
    }
}
