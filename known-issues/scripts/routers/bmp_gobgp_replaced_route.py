#!/usr/bin/env python3
"""GoBGP over BMP with an ADD-PATH neighbor: a prefix's only route is a leak, and a valid path replaces it after the node restarts.

The leak must end. --control omits the restart.
"""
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

    def send_update(prefix, path):
        customer.send_bytes(encode_update(prefix, encode_path_attributes(path), customer.get_next_hop(prefix), struct.pack("!I", 1)))

    def count_leaks():
        return len(lab.read_records("routes", "--leaks"))

    send_update(PREFIX, LEAKED_PATHS[CUSTOMER])
    require_condition(count_leaks, 30, "the leak")
    if not is_control:
        lab.run_lab("restart", lab.host_names[0])
        for number in range(60):  # GoBGP notices the closed connection only when it has something to send.
            send_update(f"10.3.{number}.0/24", VALID_PATHS[CUSTOMER])
            if wait_until(lambda: lab.read_log().count("established") > 1, 1):
                break
        require_condition(count_leaks, 30, "the leak after the restart")
    send_update(PREFIX, VALID_PATHS[CUSTOMER])
    has_ended = wait_until(lambda: not count_leaks(), 20, 2)
    return not has_ended, f"{count_leaks()} leaks are listed after the only leak was replaced"


run_main(check_routes)
