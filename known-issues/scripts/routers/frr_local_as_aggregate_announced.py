#!/usr/bin/env python3
"""An "as-set" aggregate whose own route map adds local-AS and calls HOPPROOF-AGGREGATE last must reach no eBGP neighbor.

A customer announces a valid route inside it with the community 65535:7908. With --leak, a peer leaks a prefix inside it instead.
--control announces a valid route with 65535:7907. [--kind frr8|frr10]
"""
from aggregate_state import *

AGGREGATE, VALID_PREFIX, TRIGGER_PREFIX = "10.1.0.0/16", "10.1.1.0/24", "10.1.2.0/24"


def check_routes(directory, is_control):
    config = "route-map OWN-AGGREGATE permit 10\n set community local-AS additive\n"
    if "HOPPROOF-AGGREGATE" in read_file(SHIPPED_DIRECTORY + "/frr.conf"):
        config += " on-match next\nroute-map OWN-AGGREGATE permit 20\n call HOPPROOF-AGGREGATE\n"
    _, routers, speakers = start_network(directory, config + "exit\n")
    configure_aggregate(routers[0], AGGREGATE, "as-set route-map OWN-AGGREGATE")
    speakers[0][CUSTOMER].announce_route(VALID_PREFIX, VALID_PATHS[CUSTOMER])
    require_condition(lambda: AGGREGATE in routers[1].read_kernel_routes(), 40, "the aggregate at router 1")
    time.sleep(8)
    if AGGREGATE in speakers[0][PROVIDER].received_paths:
        raise SetupError("the provider has the aggregate before the trigger")
    if "--leak" in sys.argv and not is_control:
        speakers[0][PEER].announce_route(TRIGGER_PREFIX, LEAKED_PATHS[PEER])
    else:
        speakers[0][CUSTOMER].announce_route(TRIGGER_PREFIX, VALID_PATHS[CUSTOMER], communities=[REJECTION_MARK - is_control])
    time.sleep(10)
    announced = [AGGREGATE in router_speakers[PROVIDER].received_paths for router_speakers in speakers]
    return any(announced), f"the providers of routers 0 and 1 have the local-AS aggregate: {announced}"


run_main(check_routes)
