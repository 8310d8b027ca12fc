#!/usr/bin/env python3
"""A client reads the RTR listener of a fresh host. By draft-ietf-sidrops-8210bis, an ASPA record with several providers has no AS 0.

--control checks instead that each record's providers ascend, which the draft requires too.
"""
import socket
import struct

from filterlab import NODE_ADDRESS, RTR_PORT, Lab, require_condition, run_main

RESET_QUERY, END_OF_DATA, ERROR_REPORT, ASPA = 2, 7, 10, 11


def read_provider_lists():
    provider_lists = []
    with socket.create_connection((NODE_ADDRESS, RTR_PORT), 20, (NODE_ADDRESS, 0)) as connection, connection.makefile("rb") as stream:
        connection.sendall(struct.pack("!BBHI", 2, RESET_QUERY, 0, 8))
        while True:
            _, pdu_type, _, length = struct.unpack("!BBHI", stream.read(8))
            body = stream.read(length - 8)
            if pdu_type in (END_OF_DATA, ERROR_REPORT):
                return provider_lists
            if pdu_type == ASPA:
                provider_lists.append(list(struct.unpack(f"!{len(body) // 4}I", body)[1:]))


def check_records(directory, is_control):
    Lab(directory)
    require_condition(read_provider_lists, 60, "the marker of a fresh log")
    provider_lists = read_provider_lists()
    has_bug = any(asns != sorted(asns) if is_control else len(asns) > 1 and 0 in asns for asns in provider_lists)
    return has_bug, f"the ASPA records list {provider_lists}"


run_main(check_records)
