package org.hopproof.prover.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import org.hopproof.core.Labels;
import org.hopproof.core.path.Asn;
import org.hopproof.prover.state.proto.NetworkState;

/** Compares the two records of a conflict, for the operator who keeps one. It shows no key and no credential. */
public final class StateDifferences {
    /** One field, with the values that only one of the records has. Both lists are empty for a secret. */
    public record Difference(String field, List<String> onlyCached, List<String> onlyLogged) {}

    private final NetworkState cached;
    private final NetworkState logged;
    private final List<Difference> differences = new ArrayList<>();

    private StateDifferences(NetworkState cached, NetworkState logged) {
        this.cached = cached;
        this.logged = logged;
    }

    /** Omits the ledger and the commitment, which a resolution replaces whichever record it keeps. */
    public static List<Difference> compareRecords(NetworkState cached, NetworkState logged) {
        StateDifferences result = new StateDifferences(cached, logged);
        result.compareAsns("providers", state -> state.getPolicy().getLists().getProvidersList());
        result.compareAsns("peers", state -> state.getPolicy().getLists().getPeersList());
        result.compareAsns("customers", state -> state.getPolicy().getLists().getCustomersList());
        result.compareValues("sealing", state -> List.of(state.getIsSealingEnabled() ? "enabled" : "disabled"));
        result.compareValues(
                "writers",
                state -> state.getWritersList().stream()
                        .map(writer -> Labels.format(writer.getRole()) + " " + States.getFingerprint(writer))
                        .toList());
        result.compareSecret("keys", state -> state.getKeys().getSecret());
        result.compareSecret(
                "router_credential", state -> state.getCredentials().getRouter());
        result.compareSecret(
                "operator_credential", state -> state.getCredentials().getOperator());
        result.compareSecret("tokens", state -> state.getBudget().getTokenKey());
        result.compareValues(
                "limits",
                state -> List.of(
                        "guess_limit " + States.getLimits(state).guessLimit(),
                        "querier_guess_limit " + States.getLimits(state).querierGuessLimit(),
                        "disclosure_limit " + States.getLimits(state).disclosureLimit(),
                        "open_peerings " + States.getLimits(state).openPeerings()));
        result.compareAsns("blocked_queriers", state -> state.getBudget().getBlockedQueriersList());
        result.compareValues(
                "enforcement_mode",
                state -> List.of(Labels.format(state.getEnforcement().getMode())));
        result.compareValues(
                "router_modes",
                state -> state.getEnforcement().getRouterModesMap().entrySet().stream()
                        .map(entry -> entry.getKey() + " " + Labels.format(entry.getValue()))
                        .sorted()
                        .toList());
        result.compareValues(
                "max_unrouted_prefixes",
                state -> List.of(
                        state.getEnforcement().hasMaxUnroutedPrefixes()
                                ? Integer.toString(state.getEnforcement().getMaxUnroutedPrefixes())
                                : "default"));
        result.compareValues(
                "exemptions",
                state -> state.getEnforcement().getExemptionsList().stream()
                        .map(rule -> rule.getId() + " " + rule.getComment()
                                + (rule.hasExpires() ? " until " + rule.getExpires() : ""))
                        .toList());
        return List.copyOf(result.differences);
    }

    private void compareSecret(String field, Function<NetworkState, Object> getSecret) {
        if (!getSecret.apply(cached).equals(getSecret.apply(logged))) {
            differences.add(new Difference(field, List.of(), List.of()));
        }
    }

    private void compareAsns(String field, Function<NetworkState, List<Integer>> getAsns) {
        compareValues(
                field, getAsns.andThen(asns -> asns.stream().map(Asn::format).toList()));
    }

    private void compareValues(String field, Function<NetworkState, List<String>> getValues) {
        List<String> cachedValues = getValues.apply(cached);
        List<String> loggedValues = getValues.apply(logged);
        Difference difference = new Difference(
                field, subtractValues(cachedValues, loggedValues), subtractValues(loggedValues, cachedValues));
        if (!difference.onlyCached.isEmpty() || !difference.onlyLogged.isEmpty()) {
            differences.add(difference);
        }
    }

    private static List<String> subtractValues(List<String> values, List<String> removed) {
        return values.stream()
                .filter(Predicate.not(Set.copyOf(removed)::contains))
                .toList();
    }
}
