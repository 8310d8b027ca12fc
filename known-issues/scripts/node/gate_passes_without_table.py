#!/usr/bin/env python3
"""A new provider is listed as a peer by mistake, without force, while the router has no BMP session with the node.

The change must be refused, since the table that would show its rejections is missing. --control keeps the session.
"""
import socket
import struct
import time

from node_lab import BmpRouter, encode_bgp_open, run_scenario

OWN_ASN, OLD_PROVIDER, NEW_PROVIDER, TRANSIT, ORIGIN = 64510, 64501, 64502, 64503, 64504


class RouterWithoutRoles(BmpRouter):
    def __init__(self, asn, neighbor):
        self.socket = socket.create_connection(("127.0.0.1", 11019), 10)
        address = socket.inet_aton("198.51.100.1")
        self.peer_header = bytes(22) + address + struct.pack("!I", neighbor) + address + bytes(8)
        self.send_message(4, struct.pack("!HH4sHH4s", 1, 4, b"test", 2, 4, b"edge"))
        self.send_message(3, self.peer_header + bytes(12) + socket.inet_aton("198.51.100.2")
                          + struct.pack("!HH", 179, 40000) + encode_bgp_open(asn) + encode_bgp_open(neighbor))


def connect_router():
    router = RouterWithoutRoles(OWN_ASN, NEW_PROVIDER)
    router.send_routes(range(100), [NEW_PROVIDER, TRANSIT, ORIGIN])
    time.sleep(7)
    return router


def check_gate(federation, is_control):
    federation.start({OWN_ASN: {"providers": [OLD_PROVIDER]}, NEW_PROVIDER: {"providers": [TRANSIT]}, TRANSIT: {},
                      ORIGIN: {"providers": [TRANSIT]}}, relay_count=1,
                     config_suffixes={OWN_ASN: f'[[bmp]]\nasn = {OWN_ASN}\nrouters = ["127.0.0.1"]\n'})
    router = connect_router()
    earlier_leak_count = federation.get_metrics(OWN_ASN)["leaked_routes"]
    if not is_control:
        router.socket.close()
        time.sleep(1)
    status, report = federation.send_request(OWN_ASN, "PATCH", "policy", {"peers": [NEW_PROVIDER]})
    if not is_control:
        router = connect_router()
    leak_count = federation.get_metrics(OWN_ASN)["leaked_routes"]
    return status != 409, (f"the change returned {status} ({report.get('refusal')}); "
                           f"leaked routes: {earlier_leak_count} before, {leak_count} after")


run_scenario(check_gate)
