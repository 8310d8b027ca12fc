#!/usr/bin/env python3
"""One client's flood of announcements must be refused, and must not end the node.

The client reads every result, and uses hashes as route ids. It first announces leaks on distinct paths through 30,000 listed
ASNs, slowly, until the node holds its limit of watched routes. It then announces 4,000,000 routes with a path of two ASNs.
Trigger: it sends them at once. Control: it sends them 2,000 at a time.
`--heap-mib N` sets the verifier's heap (default 256).
"""
import random
import sys
import time

from node_lab import OPTIMIZING_JAVA_OPTIONS, ConnectionClosed, encode_update, run_scenario

UPSTREAM, LEAKER, VERIFIER, UNLISTED_ASN, LISTED_ASNS = 64501, 64502, 64510, 999_999, range(100_000, 130_000)
POLICIES = {UPSTREAM: {}, LEAKER: {"providers": [UPSTREAM, VERIFIER]}, VERIFIER: {}}
HEAP_MIB = int(sys.argv[sys.argv.index("--heap-mib") + 1]) if "--heap-mib" in sys.argv else 256
BATCH_SIZE, FLOOD_SIZE = 2_000, 4_000_000


def check_flood(federation, is_control):
    name = f"as{VERIFIER}"
    federation.heap_mib[name], federation.java_options[name] = HEAP_MIB, OPTIMIZING_JAVA_OPTIONS
    federation.start(POLICIES)
    federation.run_federation_command("list-asns", f"{LISTED_ASNS[0]}-{LISTED_ASNS[-1]}")
    client, generator = federation.open_stream(VERIFIER), random.Random(1)
    client.keeps_routes = False
    while federation.get_metrics(VERIFIER)["watched_route_free_bytes"] > 0:
        for _ in range(BATCH_SIZE):
            path = [LEAKER, UPSTREAM, UNLISTED_ASN, *generator.choices(LISTED_ASNS, k=3)]
            client.announce_route(generator.getrandbits(63), encode_update(path))
        client.wait_for_results()
    client.receive_for(5)
    print(f"the node is at its limit after {client.request_count} announcements")
    update, batch_size = encode_update([LEAKER, UNLISTED_ASN]), BATCH_SIZE if is_control else FLOOD_SIZE
    try:
        for _ in range(FLOOD_SIZE // batch_size):
            for _ in range(batch_size):
                client.announce_route(generator.getrandbits(63), update)
            client.wait_for_results(120)
        client.receive_for(10)
    except ConnectionClosed as error:
        print(error)
        time.sleep(10)
    status = federation.processes[name].poll()
    if status is None:
        return False, f"the node is still running after {client.result_count} results"
    return True, f"the node exited with {status} after {client.result_count} results: {federation.read_output(name).splitlines()[-1]}"


run_scenario(check_flood)
