package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.hopproof.net.Binary;
import org.hopproof.prover.store.StoredNetwork;
import org.hopproof.prover.store.StoredNetwork.Format;
import org.jspecify.annotations.Nullable;

/** The payloads between the hosts of a network. Each begins with the format version. */
final class Messages {
    private static final int FORMAT_VERSION = 1;

    /** The version of a list of networks in {@link Format#RELEASE_0_4}. Each earlier format has one less. */
    static final byte NETWORKS_VERSION = 3;

    /**
     * The high half of the process id of a host that reads {@link Format#RELEASE_0_3}. Version 0.2.0 rejects any new field,
     * and draws the whole id at random.
     */
    private static final long PROCESS_ID_PREFIX = 0x48505202;

    private Messages() {}

    static long generateProcessId() {
        return PROCESS_ID_PREFIX << Integer.SIZE
                | Integer.toUnsignedLong(ThreadLocalRandom.current().nextInt());
    }

    static boolean isLegacyProcess(long processId) {
        return processId >>> Integer.SIZE != PROCESS_ID_PREFIX;
    }

    /**
     * A {@code REPLICATE} request, which is also the heartbeat.
     *
     * @param processId random for each start of the sender, so that the receiver sees a restart
     * @param height the sender's log height, which the receiver reaches before it merges
     * @param needsLedgers whether the sender has yet to get its ledger back since it started, or needs the receiver's again
     * @param ledger the sender's ledger, if it has changed
     */
    record Request(
            long processId, long height, boolean needsLedgers, byte @Nullable [] ledger, List<StoredNetwork> networks) {
        void writeTo(ByteBuf output, Format format) {
            output.writeByte(FORMAT_VERSION).writeLong(processId).writeLong(height);
            writeLedger(ledger, output.writeBoolean(needsLedgers));
            writeNetworks(networks, output, format);
        }

        static Request readFrom(ByteBuf input) {
            readVersion(input);
            return new Request(
                    input.readLong(), input.readLong(), input.readBoolean(), readLedger(input), readNetworks(input));
        }
    }

    /**
     * Confirms that the request's content is on disk.
     *
     * @param requesterLedger the last ledger that the requester sent, if it needs one
     * @param responderLedger the responder's own ledger, if the requester needs one
     */
    record Response(long processId, byte @Nullable [] requesterLedger, byte @Nullable [] responderLedger) {
        void writeTo(ByteBuf output) {
            writeLedger(requesterLedger, output.writeByte(FORMAT_VERSION).writeLong(processId));
            writeLedger(responderLedger, output);
        }

        static Response readFrom(ByteBuf input) {
            readVersion(input);
            return new Response(input.readLong(), readLedger(input), readLedger(input));
        }
    }

    /** A {@code REQUEST_HANDOVER} request. {@code fence} is the one under which the receiver is the committer. */
    record HandoverRequest(int asn, int fence) {
        void writeTo(ByteBuf output) {
            output.writeByte(FORMAT_VERSION).writeInt(asn).writeInt(fence);
        }

        static HandoverRequest readFrom(ByteBuf input) {
            readVersion(input);
            return new HandoverRequest(input.readInt(), input.readInt());
        }
    }

    static void writeNetworks(List<StoredNetwork> networks, ByteBuf output, Format format) {
        output.writeByte(format.ordinal() + 1);
        Binary.writeList(output, networks, (network, target) -> network.writeTo(target, format));
    }

    static List<StoredNetwork> readNetworks(ByteBuf input) {
        boolean isLegacy = readFormat(input) == Format.RELEASE_0_2;
        return Binary.readList(input, source -> StoredNetwork.readFrom(source, isLegacy));
    }

    /** Reads the version that begins a list of networks. */
    static Format readFormat(ByteBuf input) {
        int version = input.readByte();
        if (version < 1 || version > NETWORKS_VERSION) {
            Binary.requireVersion("replicated network", version, NETWORKS_VERSION);
        }
        return Format.values()[version - 1];
    }

    /** Returns the newest format that both this host and the sender of a {@code READ_NETWORKS} request read. */
    static Format selectFormat(byte[] request) {
        return Format.values()[request.length == 0 ? 0 : Math.max(1, Math.min(request[0], NETWORKS_VERSION)) - 1];
    }

    private static void readVersion(ByteBuf input) {
        Binary.requireVersion("replication protocol", input.readByte(), FORMAT_VERSION);
    }

    private static void writeLedger(byte @Nullable [] ledger, ByteBuf output) {
        Binary.writeOptional(output, ledger, (bytes, target) -> Binary.writeBytes(target, bytes));
    }

    private static byte @Nullable [] readLedger(ByteBuf input) {
        return Binary.readOptional(input, Binary::readBytes);
    }
}
