package org.hopproof.lab.deploy;

import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hopproof.lab.cluster.HostSpec;
import org.hopproof.lab.cluster.LinkToken;
import org.hopproof.lab.cluster.ProcessDirectory;
import org.hopproof.lab.cluster.ProcessKind;
import org.hopproof.lab.topology.Topology;
import org.hopproof.lab.workload.LinkTokenSource;
import org.hopproof.net.Binary;
import org.hopproof.net.DurableFiles;

/**
 * The link token of every member for each of its neighbors. Load generators read it in place of the routers that
 * would attach the tokens; no host does. Immutable.
 */
final class LinkTokenFile implements LinkTokenSource {
    private static final int FORMAT_VERSION = 2;
    private static final String FILE_NAME = "link-tokens.bin";
    private static final int ENTRY_LENGTH = 3 * Long.BYTES;

    private final Long2ObjectOpenHashMap<LinkToken> tokens;

    private LinkTokenFile(ByteBuf input) {
        Binary.requireVersion(FILE_NAME, input.readUnsignedByte(), FORMAT_VERSION);
        tokens = new Long2ObjectOpenHashMap<>(input.readableBytes() / ENTRY_LENGTH);
        while (input.isReadable()) {
            tokens.put(input.readLong(), new LinkToken(input.readLong(), input.readLong()));
        }
    }

    static void write(Path directory, Topology topology, int hostCount) throws IOException {
        HostSpec[] hosts = new HostSpec[hostCount];
        for (int index = 0; index < hostCount; index++) {
            hosts[index] = new ProcessDirectory(directory.resolve(ProcessKind.HOST.formatName(index))).readHostSpec();
        }
        DurableFiles.writeSecret(directory.resolve(FILE_NAME), Binary.encode(output -> {
            output.writeByte(FORMAT_VERSION);
            topology.getMemberPolicies().forEach(policy -> {
                int asn = policy.asn();
                int[] neighbors = policy.getNeighbors();
                LinkToken[] tokens = hosts[topology.getHostIndex(asn, hostCount)].deriveLinkTokens(asn, neighbors);
                for (int index = 0; index < neighbors.length; index++) {
                    output.writeLong(createKey(asn, neighbors[index]))
                            .writeLong(tokens[index].firstHalf())
                            .writeLong(tokens[index].secondHalf());
                }
            });
        }));
    }

    static LinkTokenFile read(Path directory) throws IOException {
        return Binary.decode(Files.readAllBytes(directory.resolve(FILE_NAME)), LinkTokenFile::new);
    }

    @Override
    public LinkToken findLinkToken(int asn, int neighborAsn) {
        return tokens.getOrDefault(createKey(asn, neighborAsn), LinkToken.NONE);
    }

    private static long createKey(int asn, int neighborAsn) {
        return (long) asn << 32 | Integer.toUnsignedLong(neighborAsn);
    }
}
