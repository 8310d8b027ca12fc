package org.hopproof.lab.cluster;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.lab.topology.Topology;

/** A federation that is small enough to draw; see {@link #DIAGRAM}. */
public final class ExampleTopology {
    public static final int ORIGIN = 64500;
    public static final int LEFT_TRANSIT = 64501;
    public static final int LEFT_BACKBONE = 64502;
    public static final int RIGHT_BACKBONE = 64503;
    public static final int RIGHT_TRANSIT = 64504;
    public static final int MULTIHOMED = 64505;
    public static final int NON_MEMBER = 64506;
    public static final int VERIFIER = 64510;

    /** Members without a link. */
    public static final List<Integer> UNRELATED =
            IntStream.range(65000, 65012).boxed().toList();

    /**
     * Listed non-members, which serve as wrong guesses. A secret quarter of them is charged, so they exceed a querier's
     * default budget except with a probability below one in a billion.
     */
    public static final List<Integer> WRONG_GUESSES =
            IntStream.range(65100, 65228).boxed().toList();

    public static final String DIAGRAM = """
                     64502 ---- peers ---- 64503
                       |                     |
                     64501                 64504         providers are drawn above their customers
                    /  |   \\             /   |
               64506 64500  `-- 64505 --'  64510         64506 is not a member; 64510 verifies
            """;

    private ExampleTopology() {}

    public static Topology create() {
        int[] none = {};
        List<Policy> members = new ArrayList<>(List.of(
                new Policy(ORIGIN, new int[] {LEFT_TRANSIT}, none, none),
                new Policy(LEFT_TRANSIT, new int[] {LEFT_BACKBONE}, none, new int[] {ORIGIN, MULTIHOMED, NON_MEMBER}),
                new Policy(LEFT_BACKBONE, none, new int[] {RIGHT_BACKBONE}, new int[] {LEFT_TRANSIT}),
                new Policy(RIGHT_BACKBONE, none, new int[] {LEFT_BACKBONE}, new int[] {RIGHT_TRANSIT}),
                new Policy(RIGHT_TRANSIT, new int[] {RIGHT_BACKBONE}, none, new int[] {MULTIHOMED, VERIFIER}),
                new Policy(MULTIHOMED, new int[] {LEFT_TRANSIT, RIGHT_TRANSIT}, none, none),
                new Policy(VERIFIER, new int[] {RIGHT_TRANSIT}, none, none)));
        UNRELATED.forEach(asn -> members.add(new Policy(asn, none, none, none)));
        List<Policy> nonMembers =
                new ArrayList<>(List.of(new Policy(NON_MEMBER, new int[] {LEFT_TRANSIT}, none, none)));
        WRONG_GUESSES.forEach(asn -> nonMembers.add(new Policy(asn, none, none, none)));
        return new Topology(members, nonMembers);
    }
}
