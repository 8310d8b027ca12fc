#!/usr/bin/env python3
"""The router's session to the node is reset. A route that the filter keeps must stay in use.

One of a customer's two leaks is exempt. With --limit nothing is exempt, and the leak has 30,000 prefixes without another
route, which the default limit keeps. --kind selects bird3 or bird. --trigger restart (the default)
restarts BIRD's protocol. --trigger pause pauses the node for 35 s.
--control omits the trigger.
"""
import sys
import time

from filterlab import (CUSTOMER, LEAKED_PATHS, PEER, PROVIDER, VALID_PATHS, Lab, Router,
                       create_table, get_option, log_step, require_condition, run_main)

DENIED_PREFIX = "10.2.0.0/24"


def apply_trigger(lab, router, trigger):
    if trigger == "pause":
        lab.run_lab("pause", lab.host_names[0])
        time.sleep(35)
        lab.run_lab("resume", lab.host_names[0])
    else:
        router.run_cli("restart hopproof")


def check_kept_routes(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, get_option("--kind", "bird3")).start()
    speakers = router.connect_speakers()
    customer, provider = speakers[CUSTOMER], speakers[PROVIDER]
    if "--limit" in sys.argv:
        kept_prefixes = create_table(30_000)
        speakers[PEER].announce_route(DENIED_PREFIX, VALID_PATHS[PEER])
    else:
        kept_prefixes = ["10.1.0.0/24"]
        lab.run_client("enforcement", "exempt", "--prefix", kept_prefixes[0], "--comment", "must stay reachable")
    customer.announce_table(kept_prefixes, LEAKED_PATHS[CUSTOMER])
    customer.announce_route(DENIED_PREFIX, LEAKED_PATHS[CUSTOMER])
    time.sleep(20)
    require_condition(lambda: all(prefix in provider.received_paths for prefix in kept_prefixes), 60, "the kept routes")
    log_step(f"actions: {set(lab.list_leaks().values())}")
    start_time = time.monotonic()
    if not is_control:
        apply_trigger(lab, router, get_option("--trigger", "restart"))
    time.sleep(45)
    kept_prefixes = set(kept_prefixes)
    events = [event for event in provider.events if event[0] > start_time and event[1] in kept_prefixes]
    withdrawn_prefixes = {prefix for _, prefix, path in events if path is None}
    missing_count = len(kept_prefixes - set(provider.received_paths))
    duration = events[-1][0] - events[0][0] if events else 0
    return bool(withdrawn_prefixes), (
        f"{router.kind}: {len(withdrawn_prefixes)} of {len(kept_prefixes)} kept routes were withdrawn from the provider; "
        f"{duration:.1f} s from the first update to the last; {missing_count} are missing after 45 s")


run_main(check_kept_routes)
