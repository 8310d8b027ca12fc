#!/usr/bin/env python3
"""An exemption must keep its routes until it expires, also after the node's wall clock has been corrected.

A leak has an exemption for 4 hours. The node restarts with its wall clock 8 hours ahead, as on a machine whose hardware clock
holds local time, and the clock is corrected once the node is ready. Control: the clock is right at the restart.
"""
import signal
import time

from node_lab import BmpRouter, SetupError, fetch_rtr_records, run_scenario, wait_until

ORIGIN, OTHER_PROVIDER, CUSTOMER, VERIFIER = 64500, 64503, 64504, 64510
POLICIES = {ORIGIN: {"providers": [OTHER_PROVIDER]}, CUSTOMER: {"providers": [VERIFIER]}, VERIFIER: {}}
LISTENERS = "".join(f'[[{protocol}]]\nasn = {VERIFIER}\nrouters = ["127.0.0.1"]\n' for protocol in ("bmp", "rtr"))
OBSERVED_SECONDS = 60


def announce_leak(federation):
    router = BmpRouter(VERIFIER, CUSTOMER)
    router.send_routes([1], [CUSTOMER, ORIGIN])
    wait_until(lambda: federation.require_request(VERIFIER, "GET", "leaks")["routes"], 30, "the leak")
    return router


def is_route_denied():
    """The filter denies the route if it has a fact of the origin, and no kept route."""
    kept_route_count, customers = fetch_rtr_records()
    return ORIGIN in customers and kept_route_count == 0


def check_exemption(federation, is_control):
    name = f"as{VERIFIER}"
    federation.fake_wall_clock([name])
    federation.start(POLICIES, config_suffixes={VERIFIER: LISTENERS})
    router = announce_leak(federation)
    wait_until(is_route_denied, 30, "the filter to deny the leak")
    federation.require_request(VERIFIER, "POST", "enforcement/exemptions",
                               {"origin": ORIGIN, "expires": "4h", "comment": "incomplete policy"})
    wait_until(lambda: not is_route_denied(), 30, "the exemption to apply")
    federation.stop_process(name, signal.SIGTERM)
    router.socket.close()
    federation.set_clock_offset(0 if is_control else 8 * 3600)
    federation.start_process(name)
    federation.wait_for_node(VERIFIER)
    time.sleep(3)
    federation.set_clock_offset(0)
    time.sleep(5)
    router = announce_leak(federation)
    time.sleep(OBSERVED_SECONDS)
    exemptions = federation.require_request(VERIFIER, "GET", "enforcement")["exemptions"]
    if len(exemptions) != 1:
        raise SetupError(f"GET enforcement lists the exemptions {exemptions}; expected one")
    action = federation.require_request(VERIFIER, "GET", "leaks")["routes"][0]["action"]
    is_denied = is_route_denied()
    return is_denied, (f"{OBSERVED_SECONDS} s after the correction the exemption is listed until {exemptions[0]['expires']};"
                       f" the route has the action {action}, and the RTR filter {'denies' if is_denied else 'keeps'} it")


run_scenario(check_exemption)
