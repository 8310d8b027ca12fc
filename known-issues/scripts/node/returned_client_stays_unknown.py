#!/usr/bin/env python3
"""An incident must end once its only route has been withdrawn.

A stream client loses its connection with a leak, reconnects, announces the leak again, withdraws it, and disconnects 1 s
later. --control omits the lost connection.
"""
import time

from node_lab import encode_update, run_scenario, wait_until

VERIFIER, LEAKER, PROVIDER, ROLE_CUSTOMER = 64510, 64501, 64502, 1


def check_incident(federation, is_control):
    federation.start({VERIFIER: {}, LEAKER: {"providers": [VERIFIER, PROVIDER]}, PROVIDER: {}}, relay_count=1,
                     config_suffixes={VERIFIER: "[leaks]\nhold_down_seconds = 2\n"})
    path = [LEAKER, PROVIDER]

    def list_states():
        return [incident["state"] for incident in federation.require_request(VERIFIER, "GET", "incidents")["incidents"]]

    def announce_leak():
        client = federation.open_stream(VERIFIER)
        client.announce_route(1, encode_update(path, federation.list_communities(VERIFIER, path), ROLE_CUSTOMER))
        client.wait_for_results()
        wait_until(lambda: list_states() == ["leaking"], 20, "the state leaking")
        return client

    if not is_control:
        announce_leak().socket.close()
        wait_until(lambda: list_states() == ["unknown"], 20, "the state unknown")
    client = announce_leak()
    client.withdraw_route(1)
    client.receive_for(1)
    client.socket.close()
    time.sleep(15)
    states = list_states()
    return states != ["ended"], f"15 s after the withdrawal of its only route, the incident is {states}"


run_scenario(check_incident)
