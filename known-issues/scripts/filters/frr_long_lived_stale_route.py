#!/usr/bin/env python3
"""FRR has `bgp long-lived-graceful-restart`, and marks a lost provider's route as stale. A denied leak must not displace that route.

--control gives the provider a restart time of 600 s, so that the route gets no LLGR_STALE. --kind selects the router.
"""
from filterlab import *

PREFIX, TIMEOUT_SECONDS = "10.1.0.0/24", 200
GRACEFUL_RESTART, LONG_LIVED_GRACEFUL_RESTART, FORWARDING_IPV4_UNICAST = 64, 71, b"\0\1\1\x80"


def check_routes(directory, is_control):
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
    signal.alarm(TIMEOUT_SECONDS)
    kind = get_option("--kind", "frr10")
    lab = Lab(directory)
    router = Router(lab, kind).start(f"router bgp {OWN_ASN}\n bgp long-lived-graceful-restart stale-time 600\nexit\n")
    speakers = router.connect_speakers(capabilities=[
        (GRACEFUL_RESTART, struct.pack("!H", 600 if is_control else 1) + FORWARDING_IPV4_UNICAST),
        (LONG_LIVED_GRACEFUL_RESTART, FORWARDING_IPV4_UNICAST + (600).to_bytes(3, "big"))])
    provider, customer = speakers[PROVIDER], speakers[CUSTOMER]

    def is_installed():
        return router.read_kernel_routes().get(PREFIX) == provider.addresses[4]

    def is_stale():
        return ("(stale)" if is_control else "llgr-stale") in router.run_cli(f"show bgp ipv4 unicast {PREFIX}")
    provider.announce_route(PREFIX, VALID_PATHS[PROVIDER])
    require_condition(is_installed, 30, "the valid route in the kernel")
    provider.is_enabled = False
    provider.close_session()
    require_condition(lambda: is_stale() and is_installed(), 30, "the stale route in the kernel")
    customer.announce_route(PREFIX, LEAKED_PATHS[CUSTOMER])
    require_condition(lambda: lab.list_leaks().get(PREFIX) == "rejected", 90, "the rejection")
    time.sleep(3)
    has_route = wait_until(is_installed, 15, 1)
    require_condition(is_stale, 5, "the stale route in the BGP table")
    return not has_route, f"{kind}: the kernel has {router.read_kernel_routes().get(PREFIX, 'no route')}; expected {provider.addresses[4]}"


run_main(check_routes)
