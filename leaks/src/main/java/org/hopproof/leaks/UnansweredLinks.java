package org.hopproof.leaks;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.hopproof.verifier.WatchedTable;
import org.hopproof.verifier.watch.UnansweredLinkScan.ClientLink;

/**
 * Tells whether a client that has returned sends a route over an incident's link whose result lacks a member's answer. That
 * takes a scan of its routes, so a question of one round of checks is answered in a later one. Confined to the tracker's thread.
 */
final class UnansweredLinks {
    private record Question(Incident.Link link, String clientKey) {}

    private final IntFunction<WatchedTable> tablesByAsn;
    private final Set<Question> openQuestions = new HashSet<>();
    private final Map<Question, Boolean> answers = new HashMap<>();

    /** Completes with the answers of the running scans. */
    private CompletableFuture<Map<Question, Boolean>> scans = CompletableFuture.completedFuture(Map.of());

    UnansweredLinks(IntFunction<WatchedTable> tablesByAsn) {
        this.tablesByAsn = tablesByAsn;
    }

    /** An answer counts for one round. */
    void beginRound() {
        answers.clear();
        if (!scans.isDone()) {
            return;
        }
        answers.putAll(scans.exceptionally(failure -> Map.of()).join());
        openQuestions.removeAll(answers.keySet());
        scans = CompletableFuture.completedFuture(new HashMap<>());
        openQuestions.stream()
                .collect(Collectors.groupingBy(question -> question.link.verifier(), Collectors.toSet()))
                .forEach((asn, questions) -> scans = scans.thenCombine(scanNetwork(asn, questions), (all, added) -> {
                    all.putAll(added);
                    return all;
                }));
        openQuestions.clear();
    }

    private CompletableFuture<Map<Question, Boolean>> scanNetwork(int asn, Set<Question> questions) {
        WatchedTable table = tablesByAsn.apply(asn);
        Map<String, Set<String>> namesByKey = table.listWatchingClients().stream()
                .collect(Collectors.groupingBy(ClientMonitor::getClientKey, Collectors.toSet()));
        Map<Question, Set<ClientLink>> linksByQuestion = new HashMap<>();
        Set<ClientLink> allLinks = new HashSet<>();
        for (Question question : questions) {
            Set<String> names = question.clientKey.equals(ClientMonitor.ALL_ROUTERS)
                    ? table.listWatchingClients()
                    : namesByKey.getOrDefault(question.clientKey, Set.of());
            Set<ClientLink> links = names.stream()
                    .map(name -> new ClientLink(name, question.link.leaker(), question.link.receiver()))
                    .collect(Collectors.toSet());
            linksByQuestion.put(question, links);
            allLinks.addAll(links);
        }
        return table.findUnansweredLinks(allLinks)
                .thenApply(found -> questions.stream()
                        .collect(Collectors.toMap(
                                question -> question,
                                question -> linksByQuestion.getOrDefault(question, Set.of()).stream()
                                        .anyMatch(found::contains))));
    }

    /** Returns true also while no scan has shown otherwise. */
    boolean mayHaveUnansweredRoute(Incident.Link link, String clientKey) {
        Question question = new Question(link, clientKey);
        Boolean answer = answers.get(question);
        if (answer == null) {
            openQuestions.add(question);
        }
        return answer == null || answer;
    }
}
