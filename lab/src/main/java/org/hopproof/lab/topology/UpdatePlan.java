package org.hopproof.lab.topology;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.hopproof.core.path.Role;
import org.hopproof.core.path.Update;
import org.hopproof.core.verdict.Verdict;

/**
 * A sequence of updates. It takes about 35 bytes for each, in five primitive arrays that are read sequentially, so
 * tens of millions of updates give the garbage collector nothing to trace or copy.
 *
 * <p>Immutable and thread-safe.
 */
public final class UpdatePlan {
    /** Keeps the concatenated paths well inside one array. */
    public static final int MAX_SIZE = 100_000_000;

    private static final Role[] ROLES = Role.values();
    private static final int BATCH_SIZE = 8192;

    /** Supplies the content of an update. It is called from several threads, twice for each index. */
    @FunctionalInterface
    public interface PathSource {
        /** Sets the role and the path of the cleared {@code update}. */
        void readPath(int index, Update update);
    }

    @FunctionalInterface
    public interface UpdateClassifier {
        int classifyUpdate(int verifierAsn, Update update);
    }

    @FunctionalInterface
    private interface UpdateVisitor {
        void visitUpdate(int index, Update update);
    }

    private final Topology topology;
    private final int[] verifiers;
    private final int[] prefixes;
    private final byte[] roles;
    private final int[] pathStarts;
    private final int[] pathAsns;

    /** {@code verifiers} holds network indices and {@code prefixes} indices of a {@link PrefixTable}. */
    public UpdatePlan(Topology topology, int[] verifiers, int[] prefixes, PathSource source) {
        this.topology = topology;
        this.verifiers = verifiers;
        this.prefixes = prefixes;
        byte[] newRoles = new byte[verifiers.length];
        int[] starts = new int[verifiers.length + 1];
        visitUpdates(verifiers.length, source, (index, update) -> {
            newRoles[index] = (byte) update.role.ordinal();
            starts[index + 1] = update.pathLength;
        });
        Arrays.parallelPrefix(starts, Math::addExact);
        int[] asns = new int[starts[verifiers.length]];
        visitUpdates(
                verifiers.length,
                source,
                (index, update) -> System.arraycopy(update.path, 0, asns, starts[index], update.pathLength));
        roles = newRoles;
        pathStarts = starts;
        pathAsns = asns;
    }

    private static void visitUpdates(int count, PathSource source, UpdateVisitor visitor) {
        IntStream.rangeClosed(0, count / BATCH_SIZE).parallel().forEach(batch -> {
            Update update = new Update();
            for (int index = batch * BATCH_SIZE; index < Math.min(count, (batch + 1) * BATCH_SIZE); index++) {
                update.clear();
                source.readPath(index, update);
                visitor.visitUpdate(index, update);
            }
        });
    }

    public int getSize() {
        return verifiers.length;
    }

    /** Returns the ASN of the network that receives the update. */
    public int getVerifier(int index) {
        return topology.getAsn(verifiers[index]);
    }

    /** Returns the network index of the update's verifier. */
    public int getVerifierIndex(int index) {
        return verifiers[index];
    }

    /** Returns the update's index in the {@link PrefixTable}. */
    public int getPrefix(int index) {
        return prefixes[index];
    }

    /** Returns the distinct ASNs of the verifiers. */
    public IntStream getVerifiers() {
        BitSet distinct = new BitSet();
        IntStream.of(verifiers).forEach(distinct::set);
        return distinct.stream().map(topology::getAsn);
    }

    /** Overwrites {@code update}, without allocation once its path array is large enough. */
    public void readUpdate(int index, Update update) {
        update.clear();
        update.role = ROLES[roles[index]];
        PrefixTable.writePrefix(prefixes[index], update);
        for (int position = pathStarts[index]; position < pathStarts[index + 1]; position++) {
            update.addAsn(pathAsns[position]);
        }
    }

    /** Returns whether an ASN on the path of the update satisfies {@code asnFilter}. */
    public boolean hasAsn(int index, IntPredicate asnFilter) {
        for (int position = pathStarts[index]; position < pathStarts[index + 1]; position++) {
            if (asnFilter.test(pathAsns[position])) {
                return true;
            }
        }
        return false;
    }

    /** Returns the updates whose index satisfies {@code indexFilter}, which is called from several threads. */
    public UpdatePlan filterUpdates(IntPredicate indexFilter) {
        int[] kept =
                IntStream.range(0, getSize()).parallel().filter(indexFilter).toArray();
        if (kept.length == getSize()) {
            return this;
        }
        return new UpdatePlan(
                topology,
                IntStream.of(kept).map(index -> verifiers[index]).toArray(),
                IntStream.of(kept).map(index -> prefixes[index]).toArray(),
                (index, update) -> readUpdate(kept[index], update));
    }

    /** Returns a plan whose roles and paths {@code editor} has changed. It is called like a {@link PathSource}. */
    public UpdatePlan editUpdates(PathSource editor) {
        return new UpdatePlan(topology, verifiers, prefixes, (index, update) -> {
            readUpdate(index, update);
            editor.readPath(index, update);
        });
    }

    /** Returns the value of {@code classifier}, which must fit in a byte, for each update. It runs on all cores. */
    public byte[] classifyUpdates(UpdateClassifier classifier) {
        byte[] classes = new byte[getSize()];
        visitUpdates(
                getSize(),
                this::readUpdate,
                (index, update) -> classes[index] = (byte) classifier.classifyUpdate(getVerifier(index), update));
        return classes;
    }

    /** Returns the ordinal of the {@link Verdict} that {@code oracle} expects for each update. */
    public byte[] computeVerdicts(Oracle oracle) {
        return classifyUpdates((verifier, update) ->
                oracle.getExpectedVerdict(verifier, update).ordinal());
    }

    /**
     * Counts the distinct pairs of a verifier and a link on one of its paths. The hop to the verifier is left out,
     * since it needs no question.
     */
    public long countDistinctHops() {
        IndexGroups byVerifier = new IndexGroups(getSize(), topology.getSize(), index -> verifiers[index]);
        return IntStream.range(0, topology.getSize())
                .parallel()
                .mapToLong(verifier -> collectLinks(IntStream.of(byVerifier.getIndices(verifier)))
                        .size())
                .sum();
    }

    /** Returns the distinct links on all paths, each as its two ASNs. */
    public LongSet collectLinks() {
        return collectLinks(IntStream.range(0, getSize()).parallel());
    }

    private LongSet collectLinks(IntStream indices) {
        return indices.collect(
                LongOpenHashSet::new,
                (links, index) -> {
                    for (int position = pathStarts[index] + 1; position < pathStarts[index + 1]; position++) {
                        int first = pathAsns[position - 1];
                        int second = pathAsns[position];
                        if (first != second) {
                            links.add((long) Math.min(first, second) << 32
                                    | Integer.toUnsignedLong(Math.max(first, second)));
                        }
                    }
                },
                LongSet::addAll);
    }
}
