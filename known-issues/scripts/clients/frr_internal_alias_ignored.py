#!/usr/bin/env python3
"""FRR with IPv4 routes over an IPv6 iBGP session (RFC 8950): a prefix with a leak must use the other router's valid route.

Router 0 gives its iBGP neighbor a next hop alias, as the manual requires for an IPv4 route with an IPv6 next hop. Router 1 has
the provider's route, and the peer leaks the prefix to router 0. --control announces no leak. [--kind frr8|frr10]
"""
from reflector_lab import *

LEAKED_PREFIX, PLAIN_PREFIX = "10.1.0.0/24", "10.2.0.0/24"


def format_session(other_index):
    address = f"2001:db8:2::{other_index + 1}"
    return (f"ipv6 route fd00:7908::7/128 {address}\n"
            f"route-map FROM-OTHER-ROUTER permit 10\n set large-community {OWN_ASN}:7909:1007 additive\nexit\n"
            f"router bgp {OWN_ASN}\n neighbor {address} peer-group INTERNAL\n neighbor {address} timers connect 1\n"
            f" neighbor {address} capability extended-nexthop\n"
            f" address-family ipv4 unicast\n  neighbor {address} route-map FROM-OTHER-ROUTER in\n exit-address-family\nexit\n")


def check_routes(directory, is_control):
    lab = Lab(directory)
    routers = create_routers(lab, [get_option("--kind", "frr8")] * 2)
    for router in routers:
        router.run_script("ip -4 address flush dev core")
        router.start(format_session(1 - router.index))
    speakers = [router.connect_speakers() for router in routers]
    for prefix in (LEAKED_PREFIX, PLAIN_PREFIX):
        speakers[1][PROVIDER].announce_route(prefix, VALID_PATHS[PROVIDER])

    def has_route(prefix):
        return prefix in routers[0].read_kernel_routes() and speakers[0][CUSTOMER].received_paths.get(prefix) == [OWN_ASN, *VALID_PATHS[PROVIDER]]

    require_condition(lambda: has_route(LEAKED_PREFIX) and has_route(PLAIN_PREFIX), 60, "the routes through router 1")
    if not is_control:
        speakers[0][PEER].announce_route(LEAKED_PREFIX, LEAKED_PATHS[PEER])
        require_condition(lambda: lab.read_records("enforcement", "routes"), 40, "the rejection")
    time.sleep(20)
    print(routers[0].run_cli("show bgp ipv4 unicast " + LEAKED_PREFIX), *re.findall(".*cannot return.*", lab.read_log()), sep="\n")
    return not has_route(LEAKED_PREFIX), (f"kernel routes: {sorted(routers[0].read_kernel_routes())}; announced to the customer: "
                                          f"{sorted(speakers[0][CUSTOMER].received_paths)}")


run_main(check_routes)
