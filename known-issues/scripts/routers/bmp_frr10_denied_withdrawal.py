#!/usr/bin/env python3
"""Over BMP, FRR 10 denies a leak on import: the leak must not stay listed after its withdrawal.

--control accepts the leak.
"""
from routerlab import *

PREFIX, MARKER_PREFIX = "10.1.0.0/24", "10.2.0.0/24"


def check_routes(directory, is_control):
    def list_leaks():
        return [record["prefix"] for record in lab.read_records("routes", "--leaks")]

    policy = "" if is_control else f"ip prefix-list DENIED permit {PREFIX}\nroute-map ALL deny 5\n match ip address prefix-list DENIED\n"
    lab = Lab(directory)
    router = Router(lab, "frr10").start(config_name="frr-bmp.conf", edit_config=lambda text: policy + text)
    customer = Speaker(router, CUSTOMER)
    require_condition(lambda: customer.is_established and "established" in lab.read_log(), 60, "the eBGP and BMP sessions")
    time.sleep(2)
    customer.announce_route(PREFIX, LEAKED_PATHS[CUSTOMER])
    require_condition(lambda: PREFIX in list_leaks(), 90, "the leak at the node")
    customer.withdraw_route(PREFIX)
    customer.announce_route(MARKER_PREFIX, LEAKED_PATHS[CUSTOMER])
    require_condition(lambda: MARKER_PREFIX in list_leaks(), 90, "the later leak at the node")
    leaks = list_leaks()
    return PREFIX in leaks, f"the node lists {leaks}"


run_main(check_routes)
