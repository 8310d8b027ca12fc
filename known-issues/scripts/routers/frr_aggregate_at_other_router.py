#!/usr/bin/env python3
"""The network's own "as-set" aggregate must reach its other routers.

--control gives the aggregate the route map HOPPROOF-AGGREGATE. [--kind frr8|frr10]
"""
from routerlab import *

AGGREGATE = "10.1.0.0/16"


def check_routes(directory, is_control):
    lab = Lab(directory)
    routers = start_router_pair(lab, get_option("--kind", "frr8"))
    routers[0].run_cli("configure", f"router bgp {OWN_ASN}", "address-family ipv4 unicast",
                       f"aggregate-address {AGGREGATE} as-set" + (" route-map HOPPROOF-AGGREGATE" if is_control else ""))
    speakers = routers[0].connect_speakers()
    speakers[CUSTOMER].announce_route("10.1.0.0/24", VALID_PATHS[CUSTOMER])
    speakers[PEER].announce_route("10.1.1.0/24", VALID_PATHS[PEER])
    require_condition(lambda: "10.1.1.0/24" in routers[1].read_kernel_routes() and lab.read_log().count("established") > 1, 60, "the routes")
    time.sleep(8)
    has_route = wait_until(lambda: AGGREGATE in routers[1].read_kernel_routes(), 15, 1)
    print(lab.run_client("enforcement", "routes"))
    return not has_route, f"router 1 has the aggregate: {has_route}"


run_main(check_routes)
