#!/usr/bin/env python3
"""A router's table past the memory limit must close its session, and not end the node, whatever the history.

With a heap of 256 MiB, 10,000 leaks on distinct links and paths of 5 ASNs start and end. After a restart, a BMP router sends
routes until the node closes its session. Control: no leak precedes the restart. `hold_down_seconds` is 1.
"""
import struct
import time

from node_lab import BmpRouter, SetupError, run_scenario, wait_until

ORIGIN, OTHER_PROVIDER, CUSTOMER, VERIFIER, FIRST_ASN = 64500, 64503, 64504, 64510, 100_000
POLICIES = {ORIGIN: {"providers": [OTHER_PROVIDER]}, CUSTOMER: {"providers": [VERIFIER]}, VERIFIER: {}}
CONFIG = f'[leaks]\nhold_down_seconds = 1\n[[bmp]]\nasn = {VERIFIER}\nrouters = ["127.0.0.1"]\n'
NAME, INCIDENT_LIMIT, BATCH_SIZE, PREFIXES_PER_PATH, MAX_ROUTE_COUNT = f"as{VERIFIER}", 10_000, 500, 8, 8_000_000


def fill_history(federation):
    client = federation.open_stream(VERIFIER)
    for first_id in range(0, INCIDENT_LIMIT, BATCH_SIZE):
        route_ids = range(first_id, first_id + BATCH_SIZE)
        for route_id in route_ids:
            path = [CUSTOMER, FIRST_ASN + route_id, ORIGIN, 64496, 64497]
            client.announce_route(route_id, struct.pack(">BBBBIHH6I", 0, 0, 4, 24, 0, 5, 0, 10 << 24 | route_id << 8, *path))
        client.wait_for_results()
        if not client.receive_until(lambda: all(client.get_route(route_id).leak_proven for route_id in route_ids), 30):
            raise SetupError(f"the routes have the results {client.count_routes()}; expected proven leaks")
        client.receive_for(0.2)
        for route_id in route_ids:
            client.withdraw_route(route_id)
        client.receive_for(0.1)
    client.receive_for(4)


def send_table():
    """Returns the number of routes that were sent before the connection ended."""
    router = BmpRouter(VERIFIER, CUSTOMER)
    router.socket.settimeout(120)
    for index in range(0, MAX_ROUTE_COUNT, PREFIXES_PER_PATH):
        try:
            router.send_routes(range(index, index + PREFIXES_PER_PATH), [CUSTOMER, 70_000, 70_001, FIRST_ASN + index])
        except OSError:
            return index
    raise SetupError(f"the node has taken {MAX_ROUTE_COUNT} routes; expected its memory limit")


def check_limit(federation, is_control):
    federation.start(POLICIES, config_suffixes={VERIFIER: CONFIG})
    if not is_control:
        fill_history(federation)
    federation.restart_node(VERIFIER)
    route_count = send_table()
    time.sleep(5)
    output = federation.read_output(NAME)
    if "OutOfMemoryError" in output:
        return True, f"the node ended in OutOfMemoryError after {route_count} routes"
    wait_until(lambda: "memory limit" in federation.read_output(NAME), 10, "the warning of the memory limit")
    return False, f"the node closed the session at its memory limit after {route_count} routes, and keeps running"


run_scenario(check_limit)
