#!/usr/bin/env python3
"""Over BMP, FRR 10 with an ADD-PATH neighbor: each leak must be listed, although its prefix has a valid path too.

--control omits the valid paths.
"""
from routerlab import *

PREFIXES = [f"10.1.{number}.0/24" for number in range(8)]
ADD_PATH_SEND_CAPABILITY = (69, b"\0\1\1\2\0\2\1\2")


def check_routes(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, "frr10").start(config_name="frr-bmp.conf")
    customer = Speaker(router, CUSTOMER, capabilities=[ADD_PATH_SEND_CAPABILITY])
    require_condition(lambda: customer.is_established and "established" in lab.read_log(), 60, "the eBGP and BMP sessions")
    time.sleep(2)
    for index, prefix in enumerate(PREFIXES):
        paths = [LEAKED_PATHS[CUSTOMER]] + ([] if is_control else [VALID_PATHS[CUSTOMER]])
        for path_id, path in enumerate(paths[::-1] if index % 2 else paths, 1):
            customer.send_bytes(encode_update(prefix, encode_path_attributes(path), customer.get_next_hop(prefix), struct.pack("!I", path_id)))
    require_condition(lambda: router.run_cli("show bgp ipv4 unicast").count(str(TRANSIT)) == len(PREFIXES), 30, "the router's leaks")
    time.sleep(10)
    leak_count = len(lab.read_records("routes", "--leaks"))
    return leak_count != len(PREFIXES), f"{leak_count} of {len(PREFIXES)} leaks listed; {lab.read_log().count('omits the ADD-PATH')} warnings"


run_main(check_routes)
