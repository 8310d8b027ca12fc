#!/usr/bin/env python3
"""OpenBGPD has two sessions with one provider. One has a leak, and the other a valid path with the same ASNs in another order.

The valid route must stay in use. --control announces no leak.
"""
from filterlab import (CUSTOMER, MULTIHOMED, ORIGIN, POLICIES, PROVIDER, TRANSIT, Lab, Router, SetupError, Speaker, require_condition,
                       run_main, wait_until)

PREFIX = "10.1.0.0/24"
VALID_PATH, LEAKED_PATH = [PROVIDER, TRANSIT, MULTIHOMED, ORIGIN], [PROVIDER, MULTIHOMED, TRANSIT, ORIGIN]
FIRST_NEIGHBOR = "  neighbor 198.51.100.1 {"
SECOND_SESSION = f"  neighbor 198.51.100.13 {{\n    remote-as {PROVIDER}\n    announce policy customer\n  }}\n"


def check_routes(directory, is_control):
    policies = [policy for policy in POLICIES if policy["asn"] not in (PROVIDER, ORIGIN)]
    policies += [{"asn": PROVIDER, "providers": [TRANSIT]}, {"asn": ORIGIN, "providers": [TRANSIT, PROVIDER, MULTIHOMED]}]
    lab = Lab(directory, policies)
    verdict = lab.read_api("verify?role=provider&path=" + ",".join(map(str, VALID_PATH)))["verdict"]
    if verdict != "valid":
        raise SetupError(f"the verdict of {VALID_PATH} is {verdict}; expected valid")
    router = Router(lab, "openbgpd").start(edit_config=lambda text: text.replace(FIRST_NEIGHBOR, SECOND_SESSION + FIRST_NEIGHBOR))
    first, second, customer = Speaker(router, PROVIDER), Speaker(router, PROVIDER, link=3), Speaker(router, CUSTOMER)
    require_condition(lambda: all(speaker.is_established for speaker in (first, second, customer)), 90, "the eBGP sessions")
    first.announce_route(PREFIX, VALID_PATH)
    require_condition(lambda: PREFIX in customer.received_paths, 30, "the valid route at the customer")
    if not is_control:
        second.announce_route(PREFIX, LEAKED_PATH)
        require_condition(lambda: lab.list_leaks().get(PREFIX) == "rejected", 150, "the rejection")
    is_withdrawn = wait_until(lambda: PREFIX not in customer.received_paths, 30)
    return is_withdrawn, f"the first session has the valid path {VALID_PATH}; the customer has {customer.received_paths.get(PREFIX, 'no route')}"


run_main(check_routes)
