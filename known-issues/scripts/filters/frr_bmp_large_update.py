#!/usr/bin/env python3
"""FRR reports its routes over BMP, and a neighbor sends a valid route in an UPDATE of 65,535 bytes. bgpd must keep running.

filtering/frr.conf of 0.5.0 had this BMP target, and loading today's file does not remove it. --control removes it with the
changelog's command. --kind selects frr or frr10.
"""
from filterlab import (BMP_PORT, CUSTOMER, NODE_ADDRESS, OWN_ASN, PEER, PROVIDER, VALID_PATHS, Lab, Router, encode_attribute,
                       encode_path_attributes, encode_update, get_option, require_condition, run_main, wait_until)

PREFIX, OTHER_PREFIX, UPDATE_SIZE, EXTENDED_MESSAGES, UNASSIGNED_CODE = "10.1.0.0/24", "10.2.0.0/24", 65535, (6, b""), 200
BMP_CONFIG = f"""router bgp {OWN_ASN}
 bmp targets hopproof
  bmp connect {NODE_ADDRESS} port {BMP_PORT} min-retry 1000 max-retry 30000
  bmp monitor ipv4 unicast post-policy
  bmp monitor ipv6 unicast post-policy
 exit
exit
"""


def check_daemon(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, get_option("--kind", "frr")).start(BMP_CONFIG)
    speakers = router.connect_speakers(capabilities=[EXTENDED_MESSAGES])
    speakers[PROVIDER].announce_route(OTHER_PREFIX, VALID_PATHS[PROVIDER])
    require_condition(lambda: OTHER_PREFIX in speakers[CUSTOMER].received_paths, 60, "the first route")
    require_condition(lambda: " Up " in router.run_cli("show bmp"), 60, "the BMP session")
    if is_control:
        router.run_cli("configure", "router bgp", "no bmp targets hopproof")
    peer = speakers[PEER]
    base_size = len(encode_update(PREFIX, encode_path_attributes(VALID_PATHS[PEER]), peer.get_next_hop(PREFIX)))
    padding = encode_attribute(0xC0, UNASSIGNED_CODE, bytes(UPDATE_SIZE - base_size - 4))
    peer.announce_route(PREFIX, VALID_PATHS[PEER], extra_attributes=padding)
    has_crashed = wait_until(lambda: router.daemons["bgpd"].poll() is not None, 20)
    return has_crashed, f"{router.kind}: after an UPDATE of {UPDATE_SIZE} bytes, bgpd {'has aborted' if has_crashed else 'runs'}"


run_main(check_daemon)
