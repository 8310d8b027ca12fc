package org.hopproof.leaks;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import org.hopproof.core.path.NormalizedPath;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Result;
import org.hopproof.formats.text.ResultText;
import org.hopproof.gateway.client.ResultCodec;
import org.jspecify.annotations.Nullable;

/**
 * An AS path with the result that proves its leak, or that refuses it as malformed. Routes with equal ones share an
 * instance, which holds both in one array to give the collector little to do. Immutable, except for its counts
 * and caches.
 */
final class LeakedPath {
    /** This object, the array's header and a slot in a hash set. */
    private static final int FIXED_BYTES = 72;

    private static final Role[] ROLES = Role.values();

    /** How well a path shows the leaker, best first. */
    enum Attribution {
        CERTAIN,
        UNCERTAIN,
        POISONED
    }

    /** The indexed routes on this path. Confined to the tracker's thread. */
    int routeCount;

    /** As {@link #routeCount}, for the events in the {@link LeakEventLog}. */
    int eventCount;

    private final byte[] encoded;
    private final int neighbor;
    private final int hopCount;
    private final int leaker;
    private final int receiver;

    /** Computed at first use, on the tracker's thread. */
    private @Nullable Attribution attribution;

    /** As {@link #attribution}. */
    private @Nullable Boolean isLeakOfNeighbor;

    /** Parses what {@link #encode} wrote. */
    LeakedPath(byte[] encoded) {
        this.encoded = encoded;
        DecodedPath path = decode();
        Update route = path.route();
        neighbor = route.neighborAsn != 0 || route.pathLength == 0 ? route.neighborAsn : route.path[0];
        hopCount = route.pathLength;
        boolean isLeak = path.result().leakProven;
        int leakerHop = isLeak ? ResultText.findLeakerHop(path.result(), path.findLeakHop()) : 0;
        leaker = isLeak ? path.result().asns[leakerHop] : 0;
        receiver = isLeak ? path.result().asns[leakerHop + 1] : 0;
    }

    /** Appends {@code result} and the path of {@code route}, without its prefix and communities. */
    static void encode(ByteBuf output, Update route, Result result) {
        int pathLength = Math.min(route.pathLength, Update.MAX_PATH_LENGTH);
        output.writeByte(route.role.ordinal()).writeBoolean(route.hasAsSet);
        output.writeInt(route.neighborAsn).writeShort(pathLength);
        for (int position = 0; position < pathLength; position++) {
            output.writeInt(route.path[position]);
        }
        ResultCodec.writeResult(output, result);
    }

    DecodedPath decode() {
        ByteBuf input = Unpooled.wrappedBuffer(encoded);
        Update route = new Update();
        route.role = ROLES[input.readByte()];
        route.hasAsSet = input.readBoolean();
        route.neighborAsn = input.readInt();
        for (int count = input.readUnsignedShort(); count > 0; count--) {
            route.addAsn(input.readInt());
        }
        Result result = new Result();
        ResultCodec.readResult(input, encoded.length, result);
        return new DecodedPath(route, result);
    }

    /** Ignores the prepends of {@code update}, since a leak is listed without them. */
    boolean hasPathOf(Update update) {
        NormalizedPath listedPath = new NormalizedPath();
        NormalizedPath path = new NormalizedPath();
        return listedPath.loadUpdate(decode().route()) == null
                && path.loadUpdate(update) == null
                && Arrays.equals(listedPath.asns, 0, listedPath.length, path.asns, 0, path.length);
    }

    Attribution getAttribution() {
        if (attribution == null) {
            DecodedPath path = decode();
            attribution = ResultText.isPoisoned(path.result(), path.findLeakHop())
                    ? Attribution.POISONED
                    : path.isLeakerCertain() ? Attribution.CERTAIN : Attribution.UNCERTAIN;
        }
        return attribution;
    }

    boolean isLeakOfNeighbor() {
        if (isLeakOfNeighbor == null) {
            isLeakOfNeighbor = decode().isLeakOfNeighbor();
        }
        return isLeakOfNeighbor;
    }

    byte[] getEncoded() {
        return encoded;
    }

    int estimateBytes() {
        return FIXED_BYTES + encoded.length;
    }

    int getHopCount() {
        return hopCount;
    }

    int getNeighbor() {
        return neighbor;
    }

    int getLeaker() {
        return leaker;
    }

    /** Returns the leaker and the network to which it announced the route. */
    Incident.Link createLink(int verifier) {
        return new Incident.Link(verifier, leaker, receiver);
    }
}
