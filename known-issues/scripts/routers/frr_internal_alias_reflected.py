#!/usr/bin/env python3
"""A reflector's copy of an IPv4 route from an IPv6 iBGP session with a next hop alias must be usable at its other client.

Router 0 reflects the provider's route from router 1 to router 2, and has the peer's leak. --control omits the leak.
--alias-route gives router 2 a route to the alias. [--kind frr8|frr10]
"""
from routerlab import *

PREFIX = "10.1.0.0/24"


def format_session(address, group):
    return (f"router bgp {OWN_ASN}\n neighbor {address} peer-group {group}\n neighbor {address} timers connect 1\n"
            f" neighbor {address} capability extended-nexthop\nexit\n")


def has_route(router):
    return bool(router.run_script(f"ip route show {PREFIX}").strip())


def check_routes(directory, is_control):
    lab = Lab(directory)
    routers = [Router(lab, get_option("--kind", "frr8"), index) for index in range(3)]
    for index in (1, 2):
        routers[0].run_script(f"ip link add core{index} type veth peer name core netns {routers[index].holder.pid};"
                              f"ip address add fd01:{index}::1/64 dev core{index} nodad; ip link set core{index} up")
        routers[index].run_script(f"ip address add fd01:{index}::2/64 dev core nodad; ip link set core up")
    routers[0].start(format_session("fd01:1::2", "CLIENTS") + format_session("fd01:2::2", "CLIENTS")
                     + "ipv6 route fd00:7908::7/128 fd01:1::2\n"
                     f"route-map FROM-ROUTER-1 permit 10\n set large-community {OWN_ASN}:7909:5 {OWN_ASN}:7909:1007 additive\nexit\n"
                     f"router bgp {OWN_ASN}\n address-family ipv4 unicast\n  neighbor fd01:1::2 route-map FROM-ROUTER-1 in\n exit-address-family\nexit\n")
    routers[1].start(format_session("fd01:1::1", "INTERNAL"))
    routers[2].start(format_session("fd01:2::1", "INTERNAL") + "ipv6 route fd01:1::/64 fd01:2::1\n"
                     + ("ipv6 route fd00:7908::7/128 fd01:2::1\n" if "--alias-route" in sys.argv else ""))
    speakers = [router.connect_speakers() for router in routers[:2]]
    speakers[1][PROVIDER].announce_route(PREFIX, VALID_PATHS[PROVIDER])
    require_condition(lambda: has_route(routers[2]), 60, "the valid route at router 2")
    if not is_control:
        speakers[0][PEER].announce_route(PREFIX, LEAKED_PATHS[PEER])
        require_condition(lambda: lab.read_records("enforcement", "routes"), 40, "the rejection")
    time.sleep(6)
    wait_until(lambda: all(map(has_route, routers)), 15, 1)
    print(routers[2].run_cli("show bgp ipv4 " + PREFIX), [line for line in lab.read_log().splitlines() if "alias" in line])
    states = [has_route(router) for router in routers]
    return not all(states), f"routers 0 to 2 have a route: {states}"


run_main(check_routes)
