package org.hopproof.prover.state;

import static org.hopproof.prover.state.TestNetwork.addCustomer;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.hopproof.core.policy.Policy;
import org.hopproof.log.directory.NetworkKeys;
import org.hopproof.net.Fingerprint;
import org.hopproof.prover.budget.BudgetSettings;
import org.hopproof.prover.state.proto.EnforcementSettings.Mode;
import org.hopproof.prover.state.proto.ExemptionRule;
import org.hopproof.prover.state.proto.NetworkState;
import org.hopproof.prover.store.Access;

/**
 * One command of an operator in a simulation, with its effect on a sequential model. Each also appends its id to a trace
 * inside the record, so the record shows which commands it holds, how often and in which order.
 */
final class Operation {
    private static final String TRACE_ID = "trace";

    /** The state that the commands must produce, kept without the product's code. */
    static final class Model {
        final List<Policy> policies = new ArrayList<>();
        final Set<Fingerprint> hosts =
                new TreeSet<>((first, second) -> first.hex().compareTo(second.hex()));
        final Set<Integer> blocked = new TreeSet<>();
        final Map<Access, String> credentials = new TreeMap<>();
        NetworkKeys keys;
        BudgetSettings limitsOverride;
        Mode mode = Mode.ENFORCE;
        boolean isSealing = true;

        boolean setPolicy(Policy policy, Long expectedVersion) {
            if (expectedVersion != null && expectedVersion != policies.size()) {
                return false;
            }
            if (policies.isEmpty() || !policy.equals(getPolicy())) {
                policies.add(policy);
            }
            return true;
        }

        Policy getPolicy() {
            return policies.get(policies.size() - 1);
        }

        Model copy() {
            Model copy = new Model();
            copy.policies.addAll(policies);
            copy.hosts.addAll(hosts);
            copy.blocked.addAll(blocked);
            copy.credentials.putAll(credentials);
            copy.keys = keys;
            copy.limitsOverride = limitsOverride;
            copy.mode = mode;
            copy.isSealing = isSealing;
            return copy;
        }
    }

    final int id;
    final String name;
    final Change change;

    /** Applies the command, or returns false if the model refuses it. */
    final Predicate<Model> effect;

    private Operation(int id, String name, Change change, Predicate<Model> effect) {
        this.id = id;
        this.name = name;
        this.effect = effect;
        this.change =
                change.andThen(Change.of((state, context) -> EnforcementChanges.addExemption(ExemptionRule.newBuilder()
                                .setId(TRACE_ID)
                                .setComment(readTraceText(state) + id + " ")
                                .build())
                        .update()
                        .apply(state, context)));
    }

    private static String readTraceText(NetworkState state) {
        return state.getEnforcement().getExemptionsList().stream()
                .filter(exemption -> exemption.getId().equals(TRACE_ID))
                .map(ExemptionRule::getComment)
                .findFirst()
                .orElse("");
    }

    static List<Integer> readTrace(NetworkState state) {
        return Arrays.stream(readTraceText(state).split(" ", -1))
                .filter(word -> !word.isEmpty())
                .map(Integer::valueOf)
                .toList();
    }

    private static Operation createAccepted(int id, String name, Change change, Consumer<Model> effect) {
        return new Operation(id, name, change, model -> {
            effect.accept(model);
            return true;
        });
    }

    static Operation createResolution(int id, boolean keepsCached) {
        return new Operation(id, "resolve", Change.resolveConflict(keepsCached), model -> false);
    }

    static Operation createPolicy(int id, Random random, Long expectedVersion) {
        Policy policy = new Policy(
                Simulation.ASN,
                random.ints(2, 1, 5).toArray(),
                random.ints(1, 5, 8).toArray(),
                random.ints(random.nextInt(20) == 0 ? 600 : 2, 10, 2000).toArray());
        return new Operation(
                id,
                "set policy",
                PolicyChanges.setPolicy(policy, expectedVersion),
                model -> model.setPolicy(policy, expectedVersion));
    }

    /** Returns a command that does not change the hosts. */
    static Operation createRandom(int id, Random random, long seenVersion, BudgetSettings limits) {
        Long expectedVersion = random.nextInt(3) == 0 ? seenVersion + random.nextInt(2) : null;
        int asn = random.nextInt(10, 30);
        boolean flag = random.nextBoolean();
        return switch (random.nextInt(17)) {
            case 0, 1 -> createPolicy(id, random, expectedVersion);
            case 2, 3, 4 ->
                new Operation(
                        id,
                        "add customer",
                        PolicyChanges.updatePolicy(policy -> addCustomer(policy, asn), expectedVersion),
                        model -> !model.policies.isEmpty()
                                && model.setPolicy(addCustomer(model.getPolicy(), asn), expectedVersion));
            case 5 -> {
                int version = (int) seenVersion - random.nextInt(-1, 3);
                yield new Operation(
                        id,
                        "roll back policy",
                        PolicyChanges.rollBackPolicy(version, expectedVersion),
                        model -> version > Math.max(0, model.policies.size() - 20)
                                && version <= model.policies.size()
                                && model.setPolicy(model.policies.get(version - 1), expectedVersion));
            }
            case 6 ->
                createAccepted(id, "set sealing", PolicyChanges.setSealing(flag), model -> model.isSealing = flag);
            case 7 -> {
                byte[] secret = new byte[NetworkKeys.LENGTH];
                random.nextBytes(secret);
                NetworkKeys keys = NetworkKeys.fromBytes(secret);
                yield createAccepted(id, "rotate keys", AccessChanges.rotateKeys(keys), model -> model.keys = keys);
            }
            case 8 ->
                createAccepted(
                        id, "rotate tokens", AccessChanges.rotateTokenKey(Duration.ofDays(flag ? 7 : 0)), model -> {});
            case 9 -> {
                Access access = flag ? Access.ROUTER : Access.OPERATOR;
                yield createAccepted(
                        id,
                        "rotate credential",
                        AccessChanges.replaceCredential(access, "credential " + id),
                        model -> model.credentials.put(access, "credential " + id));
            }
            case 10 -> {
                BudgetSettings override = flag
                        ? null
                        : new BudgetSettings(
                                random.nextInt(3) == 0 ? 0 : limits.guessLimit(),
                                limits.querierGuessLimit(),
                                limits.disclosureLimit(),
                                limits.disclosureLimit() == null && random.nextBoolean());
                yield createAccepted(
                        id, "set limits", AccessChanges.setLimits(override), model -> model.limitsOverride = override);
            }
            case 11 ->
                createAccepted(id, "block", AccessChanges.setBlocked(asn, flag), model -> {
                    model.blocked.remove(asn);
                    model.blocked.addAll(flag ? Set.of(asn) : Set.of());
                });
            case 12 -> createAccepted(id, "reset budget", Ledgers.resetBudget(), model -> {});
            case 13 -> {
                Mode mode = flag ? Mode.ENFORCE : Mode.REPORT_ONLY;
                yield createAccepted(id, "set mode", EnforcementChanges.setMode(mode), model -> model.mode = mode);
            }
            case 14 ->
                new Operation(
                        id,
                        "reset claim",
                        PolicyChanges.resetProviderClaim(),
                        model -> !model.policies.isEmpty()
                                && IntStream.of(model.getPolicy().providers())
                                        .noneMatch(provider -> provider == Simulation.UNLISTED_ASN));
            case 15 -> {
                // Replaces itself, so the record's content grows and shrinks.
                ExemptionRule exemption = ExemptionRule.newBuilder()
                        .setId("size")
                        .setComment("x".repeat(flag ? 3000 : 1))
                        .build();
                yield createAccepted(id, "exempt", EnforcementChanges.addExemption(exemption), model -> {});
            }
            default -> createResolution(id, flag);
        };
    }

    static Operation createAddition(int id, WriterKey host) {
        return new Operation(id, "add host", HostChanges.addHost(host), model -> {
            model.hosts.add(host.getFingerprint());
            return model.hosts.size() <= 3;
        });
    }

    static Operation createRemoval(int id, Fingerprint host) {
        return new Operation(
                id,
                "remove host",
                HostChanges.removeHost(host),
                model -> model.hosts.remove(host) && !model.hosts.isEmpty());
    }

    static Operation createReplacement(int id, Fingerprint replaced, WriterKey host) {
        return new Operation(
                id,
                "replace host",
                HostChanges.replaceHost(replaced, host),
                model -> model.hosts.remove(replaced) && model.hosts.add(host.getFingerprint()));
    }

    static Operation createMove(int id, WriterKey host) {
        return createAccepted(id, "move", HostChanges.moveNetwork(host), model -> {
            model.hosts.clear();
            model.hosts.add(host.getFingerprint());
        });
    }

    static Operation createRecoveryKey(int id, WriterKey key) {
        return createAccepted(id, "set recovery key", HostChanges.setRecoveryKey(key), model -> {});
    }

    @Override
    public String toString() {
        return "operation " + id + " (" + name + ")";
    }
}
