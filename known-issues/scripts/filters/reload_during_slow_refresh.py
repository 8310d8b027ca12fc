#!/usr/bin/env python3
"""FRR asks its provider for the routes again to apply a new filter. The leak among them arrives after 30 s, as at the end of a full table.

The watcher must not load that filter again while FRR is still applying it. --kind selects frr or frr10.
--control sends the routes at once.
"""
import threading
import time

from filterlab import LEAKED_PATHS, PROVIDER, Lab, Router, Speaker, get_option, require_condition, run_main

PREFIX, REFRESH_SECONDS = "10.1.0.0/24", 30


class SlowSpeaker(Speaker):
    def refresh_routes(self, request):
        threading.Timer(REFRESH_SECONDS, super().refresh_routes, [request]).start()


def check_reloads(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, get_option("--kind", "frr")).start()
    provider = (Speaker if is_control else SlowSpeaker)(router, PROVIDER)
    require_condition(lambda: provider.is_established and "established" in lab.read_log(), 90, "the BGP sessions")
    # The router's new session with the node causes a load of its own.
    time.sleep(10)
    load_count = router.count_loads()
    provider.announce_route(PREFIX, LEAKED_PATHS[PROVIDER])
    require_condition(lambda: lab.list_leaks() == {PREFIX: "rejected"}, 120, "the rejection")
    load_count = router.count_loads() - load_count
    return load_count > 1, f"{router.kind}: one change of the filter caused {load_count} loads"


run_main(check_reloads)
