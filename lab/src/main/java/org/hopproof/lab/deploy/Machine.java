package org.hopproof.lab.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.hopproof.core.BadInputException;
import org.hopproof.core.Labels;
import org.hopproof.formats.input.TextLines;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.cluster.Provisioner.HostAddresses;
import org.hopproof.net.Address;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One line of a machine list: {@code ADDRESS[:PORT] [host] [log] [relay] [light] [site=NAME]}. The machine uses four consecutive ports.
 *
 * @param id the first field as written, by which commands select the machine
 * @param kinds none for a machine that runs the light hosts of {@code bench federation}
 * @param site a host uses the relays of its own site
 */
public record Machine(String id, Address firstAddress, List<ProcessKind> kinds, String site) {
    private static final Logger LOG = LoggerFactory.getLogger(Machine.class);
    private static final Pattern COLUMN_TITLES = Pattern.compile("(?i)\"?(?:(?:host|machine|server|node|ip|dns)[ _-]?)?"
            + "(?:host|machine|server|node|ip|name|address|list|fqdn)(?:e?s)?:?(?:[\\s,;\"].*)?");
    static final String SITE_PREFIX = "site=";
    private static final String LIGHT_ROLE = "light";
    private static final int DEFAULT_FIRST_PORT = 8471;
    private static final int PORT_COUNT = 4;
    private static final int MAX_MACHINE_COUNT = 100_000;

    public static List<Machine> readList(Path file) throws IOException {
        List<Machine> machines = new ArrayList<>();
        Set<Address> usedAddresses = new HashSet<>();
        TextLines.parseFile(file, line -> {
            if (machines.isEmpty() && COLUMN_TITLES.matcher(line).matches()) {
                LOG.warn("{}: skipping the title '{}'; add a port if it is a machine", file, line);
                return;
            }
            Machine machine = parseLine(line);
            for (int offset = 0; offset < PORT_COUNT; offset++) {
                if (!usedAddresses.add(machine.getAddress(offset))) {
                    throw new BadInputException("'" + machine.id + "' shares a port with an earlier line; each machine"
                            + " uses " + PORT_COUNT + " consecutive ports");
                }
            }
            if (machines.size() == MAX_MACHINE_COUNT) {
                throw new BadInputException("the list exceeds the limit of " + MAX_MACHINE_COUNT + " machines");
            }
            machines.add(machine);
        });
        if (machines.isEmpty()) {
            throw new BadInputException(file + " lists no machine");
        }
        return machines;
    }

    private static Machine parseLine(String line) {
        String[] fields = TextLines.removeComment(line).replace("\"", "").split("[\\h,;]+", 0);
        if (fields.length == 0) {
            throw new BadInputException("'" + line + "' has no address");
        }
        String id = fields[0];
        Address address = Address.parse(id.contains(":") && !id.endsWith("]") ? id : id + ":" + DEFAULT_FIRST_PORT);
        if (address.port() < 1 || address.port() + PORT_COUNT > 0x10000) {
            throw new BadInputException("'" + id + "' leaves no " + PORT_COUNT + " ports in the range 1 to 65535");
        }
        List<ProcessKind> kinds = Stream.of(fields)
                .skip(1)
                .filter(field -> !field.startsWith(SITE_PREFIX) && !field.equals(LIGHT_ROLE))
                .map(role -> Labels.parse(ProcessKind.class, "role", role))
                .toList();
        boolean isLight = Stream.of(fields).skip(1).anyMatch(LIGHT_ROLE::equals);
        if (isLight && !kinds.isEmpty()) {
            throw new BadInputException("'" + id + "' has the role " + LIGHT_ROLE + " and another");
        }
        List<String> sites =
                Stream.of(fields).filter(field -> field.startsWith(SITE_PREFIX)).toList();
        if (sites.size() > 1) {
            throw new BadInputException("'" + id + "' has more than one site: " + String.join(" ", sites));
        }
        return new Machine(
                id,
                address,
                kinds.isEmpty() && !isLight ? List.of(ProcessKind.HOST) : kinds,
                sites.isEmpty() ? "" : sites.get(0).substring(SITE_PREFIX.length()));
    }

    Address getReplicaAddress() {
        return getAddress(0);
    }

    /** A host opens its peer port only in a federation without shared relays. */
    Address getRelayAddress() {
        return getAddress(1);
    }

    HostAddresses getHostAddresses() {
        return new HostAddresses(getAddress(1), getAddress(2), getAddress(3));
    }

    private Address getAddress(int portOffset) {
        return new Address(firstAddress.host(), firstAddress.port() + portOffset);
    }
}
