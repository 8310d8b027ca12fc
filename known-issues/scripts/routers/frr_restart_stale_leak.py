#!/usr/bin/env python3
"""A leak that FRR installed in bgpd's last second must leave the kernel after a graceful restart.

The leak is installed in report-only mode, and withdrawn while bgpd is down. --control lets 2 s pass before the kill.
--reannounce keeps the leak announced, so that it gets a rejection. --stale-time sets "rib-stale-time 5". [--kind frr8|frr10]
"""
from routerlab import *

PREFIX = "10.1.0.0/24"
GRACEFUL_RESTART_CAPABILITY = (64, b"\0\x78\0\1\1\x80\0\2\1\x80")


def check_routes(directory, is_control):
    lab = Lab(directory)
    lab.run_client("enforcement", "mode", "report-only")
    options = "bgp graceful-restart\n bgp graceful-restart preserve-fw-state"
    options += "\n bgp graceful-restart rib-stale-time 5" if "--stale-time" in sys.argv else ""
    router = Router(lab, get_option("--kind", "frr8"))
    router.start(edit_config=lambda text: f"router bgp {OWN_ASN}\n {options}\nexit\n" + text)
    speakers = router.connect_speakers(capabilities=[GRACEFUL_RESTART_CAPABILITY])
    require_condition(lambda: "established" in lab.read_log(), 40, "the node's session")
    time.sleep(7)  # FRR applies its route maps again 5 s after it loads them.
    time.sleep(1.02 - time.monotonic() % 1)  # Zebra compares whole seconds of this clock.
    speakers[PEER].announce_route(PREFIX, LEAKED_PATHS[PEER])
    if not wait_until(lambda: PREFIX in router.read_kernel_routes(), 20, 0.02):
        raise SetupError("the leak was not installed within 20 s")
    time.sleep(2 if is_control else 0)
    router.kill_daemon("bgpd")
    if "--reannounce" not in sys.argv:
        speakers[PEER].withdraw_route(PREFIX)
    lab.run_client("enforcement", "mode", "enforce")
    require_condition(lambda: PREFIX in router.read_kernel_routes(), 1, "the retained route")
    router.start_bgpd(*(["--graceful_restart"] if router.kind == "frr10" else []))
    require_condition(lambda: all(speaker.session_count > 1 for speaker in speakers.values()), 60, "the new eBGP sessions")
    is_removed = wait_until(lambda: PREFIX not in router.read_kernel_routes(), 30, 1)
    return not is_removed, f"the leak left the kernel within 30 s of the restart: {is_removed}"


run_main(check_routes)
