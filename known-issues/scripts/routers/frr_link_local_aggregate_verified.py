#!/usr/bin/env python3
"""An own "as-set" aggregate without HOPPROOF-AGGREGATE must get no verdict, also if its only route has the next hop "::".

That route is an exempt leak. --control gives it a global next hop. [--kind frr8|frr10]
"""
from aggregate_state import *

AGGREGATE, EXEMPT_PREFIX = "2001:db8:d000::/40", "2001:db8:d002::/48"


def check_routes(directory, is_control):
    lab, routers, speakers = start_network(directory)
    run_command("ip", "address", "add", "fe80::5/64", "dev", "external0", "nodad")
    lab.run_client("enforcement", "exempt", "--prefix", EXEMPT_PREFIX, "--comment", "accepted leak")
    configure_aggregate(routers[0], AGGREGATE, "as-set")
    speakers[0][CUSTOMER].announce_route(EXEMPT_PREFIX, LEAKED_PATHS[CUSTOMER], None if is_control else ":: fe80::5")
    require_condition(lambda: EXEMPT_PREFIX in lab.run_client("enforcement", "routes"), 40, "the leak's verdict")
    time.sleep(10)
    announced = [AGGREGATE in router_speakers[PROVIDER].received_paths for router_speakers in speakers]
    is_listed = AGGREGATE in lab.run_client("enforcement", "routes")
    return not all(announced), f"the providers of routers 0 and 1 have the aggregate: {announced}; it is listed as a leak: {is_listed}"


run_main(check_routes)
