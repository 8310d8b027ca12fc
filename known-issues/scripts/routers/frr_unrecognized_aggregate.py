#!/usr/bin/env python3
"""A rejection must not withdraw an "as-set" aggregate that lacks HOPPROOF-AGGREGATE.

--case inherited: a route inside it has ATOMIC_AGGREGATE, and the aggregate is configured while a leak inside is rejected.
--case atomic or exclude: its own route map sets ATOMIC_AGGREGATE, or empties the AS path.
--control omits that attribute or action. [--kind frr8|frr10]
"""
from aggregate_state import *

AGGREGATE, VALID_PREFIX, LEAKED_PREFIX = "10.1.0.0/16", "10.1.1.0/24", "10.1.200.0/24"
MAP_ACTIONS = {
    "atomic": "set atomic-aggregate",
    "exclude": f"set as-path exclude {PEER} {CUSTOMER} {TRANSIT} {ORIGIN}",
}


def check_routes(directory, is_control):
    case = get_option("--case", "inherited")
    action = "set metric 5" if is_control else MAP_ACTIONS.get(case, "")
    lab, routers, speakers = start_network(directory, f"route-map OWN-AGGREGATE permit 10\n {action}\nexit\n")
    attributes = encode_attribute(0x40, 6, b"") if case == "inherited" and not is_control else b""
    speakers[0][CUSTOMER].announce_route(VALID_PREFIX, VALID_PATHS[CUSTOMER], extra_attributes=attributes)
    if case != "inherited":
        configure_aggregate(routers[0], AGGREGATE, "as-set route-map OWN-AGGREGATE")
        require_condition(lambda: AGGREGATE in speakers[0][PROVIDER].received_paths, 40, "the aggregate")
    time.sleep(8)
    speakers[0][PEER].announce_route(LEAKED_PREFIX, LEAKED_PATHS[PEER])
    require_condition(lambda: LEAKED_PREFIX in lab.run_client("enforcement", "routes"), 40, "the leak's verdict")
    time.sleep(4)
    if case == "inherited":
        configure_aggregate(routers[0], AGGREGATE, "as-set")
    time.sleep(8)
    is_announced = AGGREGATE in speakers[0][PROVIDER].received_paths
    has_warning = "HOPPROOF-AGGREGATE" in lab.run_client("status", check=False)
    return not is_announced, f"the provider has the aggregate: {is_announced}; status warns: {has_warning}"


run_main(check_routes)
