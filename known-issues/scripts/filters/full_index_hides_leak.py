#!/usr/bin/env python3
"""A customer's leak of a full table fills the index of leaks. A peer's later leak must still be rejected.

The router is BIRD 3 with the shipped filter, and the node has a heap of 512 MiB. The provider sends a default route, so
the limit of unrouted prefixes does not apply. --control leaks 200,000 prefixes.
"""
import time

from filterlab import (CUSTOMER, ORIGIN, LEAKED_PATHS, PEER, PROVIDER, VALID_PATHS, Lab, Router, create_table, get_option,
                       log_step, require_condition, run_main)

PEER_PREFIX = "10.1.0.0/24"


def check_filter(directory, is_control):
    lab = Lab(directory, heap=get_option("--heap", "512m"), compiler_level=4)
    router = Router(lab, "bird3").start()
    speakers = router.connect_speakers()
    speakers[PROVIDER].announce_route("0.0.0.0/0", VALID_PATHS[PROVIDER])
    speakers[PROVIDER].announce_route("::/0", VALID_PATHS[PROVIDER])
    prefixes = create_table(200_000 if is_control else 1_000_000)
    speakers[CUSTOMER].announce_route(prefixes[0], LEAKED_PATHS[CUSTOMER])
    require_condition(lambda: lab.list_leaks().get(prefixes[0]) == "rejected", 60, "the first rejection")
    speakers[CUSTOMER].announce_table(prefixes, LEAKED_PATHS[CUSTOMER])
    time.sleep(30)
    path = [PEER, PROVIDER, ORIGIN]
    speakers[PEER].announce_route(PEER_PREFIX, path)
    time.sleep(45)
    result = lab.read_api("verify?role=peer&path=" + ",".join(map(str, path)))
    require_condition(lambda: result["leak_proven"], 0, "the proof of the peer's leak")
    log_step(lab.list_warnings())
    log_step(f"patterns: {lab.read_api('enforcement/filters?format=bird')['pattern_count']}")
    log_step([line for line in lab.run_client("status", check=False).splitlines() if "has no B" not in line and "leak" in line])
    is_used = PEER_PREFIX in router.read_kernel_routes()
    return is_used, (f"45 s after its announcement, the peer's leak is in the kernel: {is_used}; "
                     f"the customer gets {speakers[CUSTOMER].received_paths.get(PEER_PREFIX, 'no route')}")


run_main(check_filter)
