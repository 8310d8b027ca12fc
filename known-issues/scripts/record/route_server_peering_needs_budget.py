#!/usr/bin/env python3
"""A route over a transparent route server is undecided under a spent budget, with every token that the routers attach.

AS64510 runs routers/filtering/bird.conf, and exports the route of its customer AS64502 to a route server. The script
takes that route's communities, and adds the tokens of the customer and of the receiving peer AS64501. A fourth member
verifies the route, and the same route leaked by AS64501. The trigger spends the budget of AS64510 first; `--control`
does not. Needs BIRD 2.
"""
from bird_exchange import BGP_CONFIG, read_routes, start_exchange
from record_lab import IS_CONTROL, SetupError, print_progress, run_scenario, wait_until

EXPORTER, ORIGIN, PEER, VERIFIER = 64510, 64502, 64501, 64503


def spend_budget(prover, queriers):
    """Asks `prover` about non-neighbors until its budget is exhausted. Returns the number of answers."""
    subjects, answer_count = iter(range(101000, 102000)), 0
    for querier in queriers:
        while querier.ask_question(prover.asn, next(subjects))[0]:
            answer_count += 1
    if (status := prover.call_api("GET", "budget")["status"]) != "exhausted":
        raise SetupError(f"the budget of AS{prover.asn} is {status}; expected exhausted")
    return answer_count


def run_test(federation):
    federation.start()
    exporter, origin, peer, verifier = federation.start_networks(EXPORTER, ORIGIN, PEER, VERIFIER,
                                                                 appended_config={EXPORTER: BGP_CONFIG})
    exporter.set_policy(peers=[PEER], customers=[ORIGIN])
    origin.set_policy(providers=[EXPORTER])
    peer.set_policy(peers=[EXPORTER])
    control = start_exchange(federation, exporter, [[PEER]])
    exported = wait_until("the route at the route server", lambda: read_routes(control, "at_server"))[ORIGIN]
    print_progress("the exported route has the token of the customer's link:",
                   set(exporter.export_tokens(ORIGIN, "import")) <= set(exported),
                   "; of the peering:", set(exporter.export_tokens(PEER)) <= set(exported))
    communities = origin.export_tokens(EXPORTER) + exported + peer.export_tokens(EXPORTER, "import")
    if not IS_CONTROL:
        spend_budget(exporter, [origin, peer])
    route = verifier.verify_path([PEER, EXPORTER, ORIGIN], communities)
    leak = verifier.verify_path([PEER, EXPORTER, ORIGIN], communities, role="customer")
    return route["verdict"] != "valid" or not leak["leak_proven"], (
        f"the route is {route['verdict']} ({route['reason']}), and its leak has leak_proven = {leak['leak_proven']}; "
        "expected valid and True")


run_scenario(run_test)
