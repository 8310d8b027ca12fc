#!/usr/bin/env python3
"""The limit of unrouted prefixes must apply within about a second, also after the node has been paused.

The node is paused for 15 s, which is within its lease. 3 s after it resumes, a leak of 200 prefixes without another route arrives,
under a limit of 50. The bug needs a pause that begins during an inspection of the routers, as 4% or more do. A pause of 1 s
and a run of a few milliseconds before it make that likely. Control: no pause.
"""
import signal
import time

from node_lab import BmpRouter, fetch_rtr_records, run_scenario, wait_until

ORIGIN, OTHER_PROVIDER, CUSTOMER, VERIFIER = 64500, 64503, 64504, 64510
POLICIES = {ORIGIN: {"providers": [OTHER_PROVIDER]}, CUSTOMER: {"providers": [VERIFIER]}, VERIFIER: {}}
LISTENERS = "".join(f'[[{protocol}]]\nasn = {VERIFIER}\nrouters = ["127.0.0.1"]\n' for protocol in ("bmp", "rtr"))
PREFIX_COUNT, LIMIT, PAUSE_SECONDS, MAX_DELAY_SECONDS = 200, 50, 15, 10
RUN_MILLIS_BY_ATTEMPT = (8, 12, 5, 16, 10, 3, 14)


def pause_node(process, run_millis):
    for signal_number, seconds in ((signal.SIGSTOP, 1), (signal.SIGCONT, run_millis / 1000), (signal.SIGSTOP, PAUSE_SECONDS),
                                   (signal.SIGCONT, 3)):
        process.send_signal(signal_number)
        time.sleep(seconds)


def measure_denial(router):
    """Returns the seconds for which the RTR filter denies the prefixes of a new leak."""
    router.send_routes(range(PREFIX_COUNT), [CUSTOMER, ORIGIN])
    denied_seconds, deadline = 0, time.monotonic() + 120
    while time.monotonic() < deadline:
        start = time.monotonic()
        kept_route_count, customers = fetch_rtr_records()
        if ORIGIN not in customers and (denied_seconds or start > deadline - 115):
            break
        time.sleep(0.05)
        denied_seconds += time.monotonic() - start if ORIGIN in customers and kept_route_count < PREFIX_COUNT else 0
    return denied_seconds


def list_actions(federation):
    return {route["action"] for route in federation.require_request(VERIFIER, "GET", "leaks")["routes"]}


def check_limit(federation, is_control):
    federation.start(POLICIES, config_suffixes={VERIFIER: LISTENERS})
    federation.require_request(VERIFIER, "PUT", "enforcement/limit", {"max_unrouted_prefixes": LIMIT})
    router = BmpRouter(VERIFIER, CUSTOMER)
    fetch_rtr_records()
    delays = []
    for run_millis in RUN_MILLIS_BY_ATTEMPT:
        time.sleep(2)
        if not is_control:
            pause_node(federation.processes[f"as{VERIFIER}"], run_millis)
        resume_time = time.monotonic()
        federation.wait_for_node(VERIFIER)
        print(f"/health is 200 after {time.monotonic() - resume_time:.1f} s")
        delays.append(round(measure_denial(router), 1))
        print(f"the limit applies after {time.monotonic() - resume_time:.1f} s")
        wait_until(lambda: list_actions(federation) == {"over_limit"}, 30, "the action over_limit")
        if delays[-1] > MAX_DELAY_SECONDS:
            break
        router.send_routes(range(PREFIX_COUNT), None)
        wait_until(lambda: not list_actions(federation), 30, "the end of the leak")
    return max(delays) > MAX_DELAY_SECONDS, (f"under a limit of {LIMIT}, the filter denied all {PREFIX_COUNT} unrouted prefixes"
                                             f" for these seconds in each attempt: {delays}")


run_scenario(check_limit)
