#!/usr/bin/env python3
"""Listing the undecided routes of a table within its limit must not end the node.

One session fills 90% of the limit of watched routes with paths whose origins are no members. On one path in 5, a member with
`guess_limit = 0` refuses a question. The relays are 20 ms from each node.
Trigger: 2 clients send `GET undecided`, which is `hopproof routes --undecided`. `--requests N` sets their number.
Control: none does.
"""
import sys
import time

from node_lab import OPTIMIZING_JAVA_OPTIONS, ConnectionClosed, encode_update, run_parallel, run_scenario

TRANSIT, UPSTREAM, VERIFIER, FIRST_LISTED_ASN, FIRST_UNLISTED_ASN = 64501, 64502, 64510, 100_000, 1_000_000
POLICIES = {TRANSIT: {"providers": [UPSTREAM]}, UPSTREAM: {"providers": [VERIFIER]}, VERIFIER: {}}
REQUEST_COUNT = int(sys.argv[sys.argv.index("--requests") + 1]) if "--requests" in sys.argv else 2
BATCH_SIZE, PATHS_PER_REFUSAL, LISTED_COUNT = 4_000, 5, 100_000


def create_path(route_id):
    is_refused = route_id % PATHS_PER_REFUSAL == 0
    customer = FIRST_LISTED_ASN + route_id // PATHS_PER_REFUSAL % LISTED_COUNT if is_refused else FIRST_UNLISTED_ASN
    return [UPSTREAM, TRANSIT, customer, *(FIRST_UNLISTED_ASN * level + route_id % 1_000 + 1 for level in (1, 2)),
            FIRST_UNLISTED_ASN * 3 + route_id // 1_000]


def check_listing(federation, is_control):
    name = f"as{VERIFIER}"
    federation.java_options[name], federation.relay_delay_seconds = OPTIMIZING_JAVA_OPTIONS, 0.020
    federation.start(POLICIES, f"{FIRST_LISTED_ASN}-{FIRST_LISTED_ASN + LISTED_COUNT}")
    federation.require_request(TRANSIT, "PATCH", "budget/settings?force=true", {"guess_limit": 0})
    client, communities = federation.open_stream(VERIFIER), federation.list_communities(VERIFIER, [UPSTREAM, TRANSIT])
    metrics = federation.get_metrics(VERIFIER)
    while metrics["watched_route_bytes"] < 9 * metrics["watched_route_free_bytes"]:
        for route_id in range(client.request_count, client.request_count + BATCH_SIZE):
            client.announce_route(route_id, encode_update(create_path(route_id), communities))
        client.wait_for_results()
        metrics = federation.get_metrics(VERIFIER)
    client.receive_for(5)
    print(f"{int(metrics['watched_routes'])} routes:", client.count_routes())
    request_count = 0 if is_control else REQUEST_COUNT
    responses = run_parallel(lambda _: federation.send_request(VERIFIER, "GET", "undecided"), range(request_count))
    print("HTTP statuses:", [status for status, _ in responses])
    try:
        client.receive_for(20)
    except ConnectionClosed as error:
        print(error)
        time.sleep(10)
    status = federation.processes[name].poll()
    if status is None:
        return False, f"the node is still running after {request_count} listings"
    return True, f"the node exited with {status} during {request_count} listings: {federation.read_output(name).splitlines()[-1]}"


run_scenario(check_listing)
