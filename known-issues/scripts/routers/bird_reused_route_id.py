#!/usr/bin/env python3
"""BIRD must replace a leak in the kernel within 2 s of selecting the node's copy of the valid route.

Routes that the last kernel scan saw are withdrawn just before, so the copies reuse their ids. --control withdraws none.
[--kind bird3|bird2] [--scan-time SECONDS]
"""
from routerlab import *

PREFIX_COUNT, ROUND_COUNT = 50, 4


def check_routes(directory, is_control):
    lab = Lab(directory)
    scan_seconds = get_option("--scan-time", 10)
    router = Router(lab, get_option("--kind", "bird3"))
    speakers = router.start(edit_config=lambda text: text.replace("scan time 10", f"scan time {scan_seconds}")).connect_speakers()
    for round_number in range(ROUND_COUNT):
        leaked_prefixes, other_prefixes = ([f"10.{2 * round_number + group}.{n}.0/24" for n in range(PREFIX_COUNT)] for group in (1, 2))

        def count_installed_leaks():
            routes = router.read_kernel_routes()
            return sum(routes.get(prefix) == speakers[PEER].addresses[4] for prefix in leaked_prefixes)

        lab.run_client("enforcement", "mode", "report-only")
        for prefix in leaked_prefixes + other_prefixes:
            speakers[PROVIDER].announce_route(prefix, VALID_PATHS[PROVIDER])
        for prefix in leaked_prefixes:
            speakers[PEER].announce_route(prefix, LEAKED_PATHS[PEER])
        require_condition(lambda: count_installed_leaks() == PREFIX_COUNT, 40, "the leaks")
        time.sleep(scan_seconds + 1)
        for prefix in [] if is_control else other_prefixes:
            speakers[PROVIDER].withdraw_route(prefix)
        lab.run_client("enforcement", "mode", "enforce")
        require_condition(lambda: set(leaked_prefixes) <= set(router.run_cli("show route protocol hopproof primary").split()), 40, "the copies")
        if not wait_until(lambda: count_installed_leaks() == 0, 2):
            return True, f"{count_installed_leaks()} of {PREFIX_COUNT} leaks are in the kernel 2 s after BIRD selected the copies"
        for prefix in leaked_prefixes:
            speakers[PEER].withdraw_route(prefix)
    return False, f"no leak stayed in the kernel in {ROUND_COUNT} rounds"


run_main(check_routes)
