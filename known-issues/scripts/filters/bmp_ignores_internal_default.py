#!/usr/bin/env python3
"""A customer leaks 30,000 prefixes to FRR, which reports over BMP and has a default route from another router of its network.

A prefix with a covering route does not count toward the limit, so the leak must be rejected. The other router originates
the default route, so its AS path is empty. --control gives it the provider's ASN. --kind selects frr, frr10, bird or bird3.
"""
import struct
import time

from filterlab import (BMP_PORT, CUSTOMER, LEAKED_PATHS, NODE_ADDRESS, OWN_ASN, PROVIDER, Lab, Router, Speaker, create_table, encode_attribute,
                       get_option, log_step, require_condition, run_main)

# Replaces the shipped configuration's BGP session with the node.
BMP_CONFIG = f""" neighbor {NODE_ADDRESS} shutdown
 bmp targets hopproof
  bmp connect {NODE_ADDRESS} port {BMP_PORT} min-retry 1000 max-retry 30000
  bmp monitor ipv4 unicast post-policy
  bmp monitor ipv6 unicast post-policy
 exit
"""


def check_limit(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, get_option("--kind", "frr"))
    address = router.get_link_address(3)
    router.start(f"protocol bgp core from internal_neighbor {{ neighbor {address} as {OWN_ASN}; direct; }}\n" if router.format == "bird"
                 else f"router bgp {OWN_ASN}\n neighbor {address} peer-group INTERNAL\n{BMP_CONFIG}exit\n")
    core, customer = Speaker(router, OWN_ASN, link=3), Speaker(router, CUSTOMER)
    require_condition(lambda: core.is_established and customer.is_established, 90, "the BGP sessions")
    for prefix in ("0.0.0.0/0", "::/0"):
        core.announce_route(prefix, [PROVIDER] if is_control else [], extra_attributes=encode_attribute(0x40, 5, struct.pack("!I", 100)))
    require_condition(lambda: "default" in router.read_kernel_routes(), 30, "the default route in the kernel")
    prefixes = create_table(30_000)
    customer.announce_table(prefixes, LEAKED_PATHS[CUSTOMER])
    time.sleep(45)
    routes = router.read_kernel_routes()
    leak_count = sum(prefix in routes for prefix in prefixes)
    log_step(f"actions: {set(lab.list_leaks().values())}; warnings: {lab.list_warnings()}")
    return leak_count > 0, f"{router.kind}: {leak_count} of {len(prefixes)} leaks are in the kernel after 45 s, beside a default route"


run_main(check_limit)
