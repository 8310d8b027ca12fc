#!/usr/bin/env python3
"""A customer leaks 30,000 prefixes at one router. A second router of the network has a provider's route for each.

Rejecting the leak makes no prefix unreachable, so the limit of 25,000 must not keep it in use. Both routers have the
shipped filtering configuration and one iBGP session. --kind selects frr, frr10, bird or bird3.
--trigger enforce (the default) changes the mode from report-only to enforce during the leak. --trigger outage stops the
node for 35 s while the leak is rejected. --same-router connects the provider to the first router, and
--control also omits the iBGP session.
"""
import collections
import sys
import time

from filterlab import (CUSTOMER, LEAKED_PATHS, OWN_ASN, PROVIDER, VALID_PATHS, Lab, Router, Speaker, get_option,
                       log_step, require_condition, run_main)

PREFIXES = [f"{10 + (index >> 16)}.{index >> 8 & 255}.{index & 255}.0/24" for index in range(get_option("--count", 30_000))]


def format_internal_session(router, other_router):
    if router.format == "bird":
        return f"protocol bgp other_router from internal_neighbor {{ neighbor {other_router.address} as {OWN_ASN}; }}\n"
    return f"router bgp {OWN_ASN}\n neighbor {other_router.address} peer-group INTERNAL\nexit\n"


def count_routes(router, gateway=None):
    routes = router.read_kernel_routes()
    return sum(prefix in routes and gateway in (None, routes[prefix]) for prefix in PREFIXES)


def check_limit(directory, is_control):
    lab = Lab(directory, heap="1g", compiler_level=4)
    first, second = (Router(lab, get_option("--kind", "frr"), index) for index in range(2))
    first.start("" if is_control else format_internal_session(first, second))
    second.start("" if is_control else format_internal_session(second, first))
    customer, provider = Speaker(first, CUSTOMER), Speaker(first if is_control or "--same-router" in sys.argv else second, PROVIDER)
    require_condition(lambda: customer.is_established and provider.is_established, 90, "the eBGP sessions")
    provider.announce_table(PREFIXES, VALID_PATHS[PROVIDER])
    require_condition(lambda: count_routes(first) == len(PREFIXES) and (is_control or count_routes(second) == len(PREFIXES)), 120,
                      "the valid routes")
    time.sleep(5)
    trigger = get_option("--trigger", "enforce")
    if trigger == "enforce":
        lab.run_client("enforcement", "mode", "report-only")
    elif trigger == "outage":
        customer.announce_route(PREFIXES[0], LEAKED_PATHS[CUSTOMER])
        require_condition(lambda: set(lab.list_leaks().values()) == {"rejected"}, 60, "the first rejection")
    customer.announce_table(PREFIXES, LEAKED_PATHS[CUSTOMER])
    if trigger == "enforce":
        require_condition(lambda: count_routes(first, customer.addresses[4]) == len(PREFIXES), 60, "the leak")
        time.sleep(10)
        lab.run_client("enforcement", "mode", "enforce")
    elif trigger == "outage":
        time.sleep(15)
        require_condition(lambda: count_routes(first, customer.addresses[4]) == 0, 30, "the rejection of the leak")
        log_step("the leak is rejected; killing the node for 35 s")
        lab.run_lab("kill", lab.host_names[0])
        time.sleep(35)
        lab.run_lab("restart", lab.host_names[0])
    for _ in range(4):
        time.sleep(15)
        leak_count = count_routes(first, customer.addresses[4])
        actions = collections.Counter(lab.list_leaks().values())
        log_step(f"{leak_count} leaks in the kernel; actions on the first page: {dict(actions)}")
    log_step(lab.list_warnings())
    return leak_count > 0, (f"{first.kind}: {leak_count} of {len(PREFIXES)} leaks are in use after 60 s, "
                            "although the provider announces each prefix")


run_main(check_limit)
