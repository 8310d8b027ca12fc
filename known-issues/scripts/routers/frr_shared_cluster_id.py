#!/usr/bin/env python3
"""Two FRR routers with one cluster id must both keep the valid route of a prefix with a leak.

Router 0 has the provider's route and the peer's leak. --control keeps the shipped cluster ids. [--kind frr8|frr10]
"""
from routerlab import *

PREFIX = "10.1.0.0/24"


def check_routes(directory, is_control):
    lab = Lab(directory)
    routers = start_router_pair(lab, get_option("--kind", "frr8"))
    for router in [] if is_control else routers:
        router.run_cli("configure", f"router bgp {OWN_ASN}", "bgp cluster-id 10.9.9.9")
    speakers = routers[0].connect_speakers()
    speakers[PROVIDER].announce_route(PREFIX, VALID_PATHS[PROVIDER])
    require_condition(lambda: PREFIX in routers[1].read_kernel_routes(), 60, "the valid route at router 1")
    speakers[PEER].announce_route(PREFIX, LEAKED_PATHS[PEER])
    require_condition(lambda: lab.read_records("enforcement", "routes"), 40, "the rejection")
    time.sleep(5)
    has_route = wait_until(lambda: PREFIX in routers[1].read_kernel_routes(), 20, 1)
    has_warning = "cluster id" in lab.run_client("status", check=False)
    return not has_route, f"router 1 has a route: {has_route}; status names the cluster id: {has_warning}"


run_main(check_routes)
