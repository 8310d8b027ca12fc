#!/usr/bin/env python3
"""GoBGP over BMP with an ADD-PATH neighbor: a leak of the first table must stay listed while the router has it.

The prefix's only route is a leak with the path identifier 1. After the node restarts, the neighbor announces a path
that contains the router's ASN with the identifier 2, and withdraws that. With --only-withdrawal it only withdraws the identifier 2,
which a receiver must ignore (RFC 7911). --control omits the restart.
"""
import sys

from routerlab import *

PREFIX = "10.1.0.0/24"
ADD_PATH_SEND_CAPABILITY = (69, b"\0\1\1\2\0\2\1\2")


def check_routes(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, "gobgp")
    config = router.read_shipped_config("gobgp-bmp.toml")
    write_file(router.directory + "/gobgp.toml", config.replace('-unicast" } }', '-unicast" }, add-paths = { config = { receive = true } } }'))
    router.start_daemon("gobgpd", "/usr/bin/gobgpd", "--pprof-disable", "--api-hosts", "127.0.0.1:6051", "-f", "/gobgp.toml")
    customer = Speaker(router, CUSTOMER, capabilities=[ADD_PATH_SEND_CAPABILITY])
    require_condition(lambda: customer.is_established and "established" in lab.read_log(), 60, "the eBGP and BMP sessions")
    time.sleep(1)

    def send_update(prefix, path, path_id):
        attributes = path and encode_path_attributes(path, med=path_id)
        customer.send_bytes(encode_update(prefix, attributes, customer.get_next_hop(prefix), struct.pack("!I", path_id)))

    def count_leaks():
        return len(lab.read_records("routes", "--leaks"))

    send_update(PREFIX, LEAKED_PATHS[CUSTOMER], 1)
    require_condition(count_leaks, 30, "the leak")
    if not is_control:
        lab.run_lab("restart", lab.host_names[0])
        for number in range(60):  # GoBGP notices the closed connection only when it has something to send.
            send_update(f"10.3.{number}.0/24", VALID_PATHS[CUSTOMER], 1)
            if wait_until(lambda: lab.read_log().count("established") > 1, 1):
                break
        require_condition(count_leaks, 30, "the leak after the restart")
    if "--only-withdrawal" not in sys.argv:
        send_update(PREFIX, [CUSTOMER, OWN_ASN, PROVIDER, ORIGIN], 2)
        time.sleep(2)
        print("listed leaks before the withdrawal:", count_leaks())
    send_update(PREFIX, None, 2)
    time.sleep(3)
    table = run_command(*router.format_command("/usr/bin/gobgp", "-p", "6051", "global", "rib", PREFIX))
    print(table)
    if PREFIX not in table:
        raise SetupError("GoBGP lacks the route with the path identifier 1")
    is_listed = wait_until(count_leaks, 10, 2)
    return not is_listed, f"GoBGP has the leak, and the node lists {count_leaks()} leaks"


run_main(check_routes)
