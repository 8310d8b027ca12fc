#!/usr/bin/env python3
"""Sessions and routes within the documented limits must not end the node.

The node has 2 threads and a heap of 256 MiB, so it allows 16,384 sessions that each spread over both threads.
Trigger: a client opens 16,000 sessions, one for each neighbor, and announces 128 routes on 64 paths in each.
Control: it announces the same number of routes and paths in 16 sessions.
A node that denies a session, or refuses a route as not watched, keeps the promise.
"""
import time

from node_lab import OPTIMIZING_JAVA_OPTIONS, ConnectionClosed, encode_update, run_scenario

NEIGHBOR, VERIFIER, FIRST_ORIGIN = 64502, 64510, 1_000_000
POLICIES = {NEIGHBOR: {"providers": [VERIFIER]}, VERIFIER: {}}
GROUP_COUNT, ROUTES_PER_GROUP, ROUTES_PER_PATH = 16_000, 128, 2


def check_sessions(federation, is_control):
    name = f"as{VERIFIER}"
    federation.java_options[name] = OPTIMIZING_JAVA_OPTIONS
    federation.start(POLICIES)
    client = federation.open_stream(VERIFIER)
    groups_per_session, metrics, session_id = 1_000 if is_control else 1, {}, 0
    try:
        for group in range(GROUP_COUNT):
            session_id, first_id = group // groups_per_session, group % groups_per_session * ROUTES_PER_GROUP
            if session_id > 0 and first_id == 0:
                client.open_session(session_id)
            for route_id in range(first_id, first_id + ROUTES_PER_GROUP):
                client.announce_route(route_id, encode_update([NEIGHBOR, FIRST_ORIGIN + route_id // ROUTES_PER_PATH]), session_id)
            if group % 20 == 19:
                client.wait_for_results()
            if group % 1_000 == 999:
                metrics = federation.get_metrics(VERIFIER)
                print(f"{session_id + 1} sessions:", {key: int(metrics[key]) for key in (
                    "watched_routes", "watched_route_bytes", "watched_route_free_bytes", "heap_used_bytes")})
        client.receive_for(3)
    except ConnectionClosed as error:
        print(error)
        time.sleep(10)
    status = federation.processes[name].poll()
    if status is None:
        return False, f"the node is still running after {session_id + 1} sessions"
    return True, f"the node exited with {status} after {session_id + 1} sessions: {federation.read_output(name).splitlines()[-1]}"


run_scenario(check_sessions)
