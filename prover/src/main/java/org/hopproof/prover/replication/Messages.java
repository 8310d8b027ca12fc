package org.hopproof.prover.replication;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.hopproof.log.directory.Binary;
import org.hopproof.prover.store.StoredNetwork;
import org.jspecify.annotations.Nullable;

/** The payloads between the hosts of a network. Each begins with the format version. */
final class Messages {
    private static final int FORMAT_VERSION = 1;

    private Messages() {}

    /**
     * A {@code REPLICATE} request, which is also the heartbeat.
     *
     * @param processId random for each start of the sender, so that the receiver sees a restart
     * @param height the sender's log height, which the receiver reaches before it merges
     * @param needsLedgers whether the sender has yet to get its ledger back since it started
     * @param ledger the sender's ledger, if it has changed
     */
    record Request(
            long processId, long height, boolean needsLedgers, byte @Nullable [] ledger, List<StoredNetwork> networks) {
        void writeTo(ByteBuf output) {
            output.writeByte(FORMAT_VERSION).writeLong(processId).writeLong(height);
            writeLedger(ledger, output.writeBoolean(needsLedgers));
            writeNetworks(networks, output);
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

    static void writeNetworks(List<StoredNetwork> networks, ByteBuf output) {
        Binary.writeList(output.writeByte(FORMAT_VERSION), networks, StoredNetwork::writeTo);
    }

    static List<StoredNetwork> readNetworks(ByteBuf input) {
        readVersion(input);
        return Binary.readList(input, StoredNetwork::readFrom);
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
