#!/usr/bin/env python3
"""A leak of a more specific prefix of the node's subnet must not end the router's enforcement.

The leak arrives in report-only mode, so that the router installs it before any rejection. The leaker drops the packets
for the node. --control gives the router a host route to the node. [--kind bird2|bird3|frr8|frr10]
"""
from routerlab import *

NODE_PREFIX, OTHER_PREFIX = "192.0.2.0/30", "10.1.0.0/24"


def check_routes(directory, is_control):
    lab = Lab(directory)
    lab.run_client("enforcement", "mode", "report-only")
    router = Router(lab, get_option("--kind", "bird2"))
    if is_control:
        router.run_script(f"ip route add {NODE_ADDRESS}/32 dev node")
    speakers = router.start().connect_speakers()
    run_command("sh", "-ec", "ip rule add pref 10 lookup local; ip rule del pref 0;"
                f"ip rule add pref 5 iif external0 to {NODE_ADDRESS} blackhole")
    speakers[PEER].announce_route(OTHER_PREFIX, LEAKED_PATHS[PEER])
    require_condition(lambda: lab.read_records("enforcement", "routes"), 40, "the leak's verdict")
    speakers[PEER].announce_route(NODE_PREFIX, LEAKED_PATHS[PEER])
    time.sleep(5)
    lab.run_client("enforcement", "mode", "enforce")

    def list_installed_leaks():
        return sorted({NODE_PREFIX, OTHER_PREFIX} & set(router.read_kernel_routes()))

    wait_until(lambda: not list_installed_leaks(), 30, 1)
    return list_installed_leaks(), f"installed leaks: {list_installed_leaks()}"


run_main(check_routes)
