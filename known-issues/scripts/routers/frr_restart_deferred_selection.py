#!/usr/bin/env python3
"""A starting FRR router with graceful restart must select routes once every neighbor has sent End-of-RIB.

The provider's session is reset once before its End-of-RIB, as by a connection collision. The provider has set the Restart
State flag, as a starting router does. --control omits the reset. --defer-time sets "select-defer-time 10". [--kind frr8|frr10]
"""
from routerlab import *

PREFIX = "10.1.0.0/24"
FAMILIES = b"\0\1\1\x80\0\2\1\x80"


class DelayedSpeaker(Speaker):
    """Sends its table only on send_complete_table."""

    def send_table(self):
        self.is_established = True

    def send_complete_table(self):
        Speaker.send_table(self)


def check_routes(directory, is_control):
    lab = Lab(directory)
    options = "bgp graceful-restart\n bgp graceful-restart preserve-fw-state"
    options += "\n bgp graceful-restart select-defer-time 10" if "--defer-time" in sys.argv else ""
    router = Router(lab, get_option("--kind", "frr8"))
    router.start(edit_config=lambda text: f"router bgp {OWN_ASN}\n {options}\nexit\n" + text)
    router.kill_daemon("bgpd")
    router.start_bgpd(*(["--graceful_restart"] if router.kind == "frr10" else []))
    speakers = [DelayedSpeaker(router, asn, [(64, b"\0\x78" + FAMILIES)]) for asn in (PEER, CUSTOMER)]
    require_condition(lambda: all(speaker.is_established for speaker in speakers), 60, "the eBGP sessions")
    provider = DelayedSpeaker(router, PROVIDER, [(64, b"\x80\x78" + FAMILIES)])
    require_condition(lambda: provider.is_established, 60, "the provider's session")
    speakers[0].announce_route(PREFIX, VALID_PATHS[PEER])
    speakers[0].send_complete_table()
    time.sleep(1)
    if not is_control:
        provider.close_session()
        require_condition(lambda: provider.session_count > 1 and provider.is_established, 60, "the provider's second session")
    for speaker in (speakers[1], provider):
        speaker.send_complete_table()
    is_installed = wait_until(lambda: PREFIX in router.read_kernel_routes(), 30, 1)
    return not is_installed, f"the valid route was installed within 30 s of the last End-of-RIB: {is_installed}"


run_main(check_routes)
