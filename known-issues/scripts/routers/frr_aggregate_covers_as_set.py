#!/usr/bin/env python3
"""An "as-set" aggregate without HOPPROOF-AGGREGATE must stay while it covers a route with an AS_SET and the next hop "::".

--control gives that route a leaked AS_SEQUENCE instead. [--kind frr8|frr10]
"""
from routerlab import *

AGGREGATE, VALID_PREFIX, REJECTED_PREFIX = "2001:db8:d000::/40", "2001:db8:d001::/48", "2001:db8:d002::/48"


def check_routes(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, get_option("--kind", "frr8"))
    run_command("ip", "address", "add", "fe80::5/64", "dev", "external0", "nodad")
    router.start(f"router bgp {OWN_ASN}\n address-family ipv6 unicast\n  aggregate-address {AGGREGATE} as-set\n exit-address-family\nexit\n")
    speakers = router.connect_speakers()
    speakers[CUSTOMER].announce_route(VALID_PREFIX, VALID_PATHS[CUSTOMER])
    require_condition(lambda: AGGREGATE in speakers[PROVIDER].received_paths, 30, "the aggregate")
    path = struct.pack("!BBIBBII", 2, 1, CUSTOMER, 2 if is_control else 1, 2, TRANSIT, ORIGIN)
    attributes = encode_attribute(0x40, 1, b"\0") + encode_attribute(0x40, 2, path)
    speakers[CUSTOMER].send_bytes(encode_update(REJECTED_PREFIX, attributes, ":: fe80::5"))
    require_condition(lambda: REJECTED_PREFIX in lab.run_client("enforcement", "routes"), 40, "the route's verdict")
    time.sleep(3)
    is_announced = wait_until(lambda: AGGREGATE in speakers[PROVIDER].received_paths, 10)
    return not is_announced, f"the provider still has the aggregate: {is_announced}"


run_main(check_routes)
