"""Starts a pair of FRR routers and configures their aggregates."""
from routerlab import *

REJECTION_MARK = 65535 << 16 | 7908


def start_network(directory, config=""):
    lab = Lab(directory)
    routers = start_router_pair(lab, get_option("--kind", "frr8"), config)
    return lab, routers, [router.connect_speakers() for router in routers]


def configure_aggregate(router, prefix, options):
    family = "ipv6" if ":" in prefix else "ipv4"
    router.run_cli("configure", f"router bgp {OWN_ASN}", f"address-family {family} unicast", f"aggregate-address {prefix} {options}")
