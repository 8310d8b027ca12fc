#!/usr/bin/env python3
"""A peer's leak is denied on OpenBGPD. A customer then leaks a full table, and the first leak must stay denied.

The provider sends a default route, so the limit of unrouted prefixes does not apply. --count sets the size of the table.
--control leaks 200,000 prefixes.
"""
import os
import time

from filterlab import (CUSTOMER, LEAKED_PATHS, PEER, PROVIDER, VALID_PATHS, Lab, Router, create_table, get_option,
                       log_step, read_file, require_condition, run_main)

PEER_PREFIX = "10.1.0.0/24"


def check_filter(directory, is_control):
    os.environ["HOPPROOF_JAVA_OPTIONS"] = "-Xmx2g"
    prefixes = create_table(200_000 if is_control else get_option("--count", 1_200_000))
    lab = Lab(directory, heap="4g", compiler_level=4)
    router = Router(lab, "openbgpd").start()
    speakers = router.connect_speakers()
    speakers[PROVIDER].announce_route("0.0.0.0/0", VALID_PATHS[PROVIDER])
    speakers[PROVIDER].announce_route("::/0", VALID_PATHS[PROVIDER])
    speakers[PEER].announce_route(PEER_PREFIX, [PEER, PROVIDER, LEAKED_PATHS[PEER][-1]])
    require_condition(lambda: lab.list_leaks().get(PEER_PREFIX) == "rejected", 90, "the rejection of the peer's leak")
    speakers[CUSTOMER].announce_table(prefixes, LEAKED_PATHS[CUSTOMER])
    for _ in range(8):
        time.sleep(15)
        exported_count = len(speakers[PROVIDER].received_paths)
        is_peer_leak_used = PEER_PREFIX in speakers[CUSTOMER].received_paths
        log_step(f"the provider gets {exported_count} leaks; the peer's leak is in use: {is_peer_leak_used}; "
                 f"the filter has {os.path.getsize(router.filter_path)} bytes after {router.count_loads()} loads")
    log_step("\n".join(line[:300] for line in read_file(router.directory + "/watcher.log").splitlines() if "warning" in line))
    # Part of the table can stay in use for another reason, so only the earlier leak decides.
    return is_peer_leak_used, (
        f"after 120 s, {exported_count} of {len(prefixes)} leaks are announced to the provider; "
        f"the peer's earlier leak is in use: {is_peer_leak_used}")


run_main(check_filter)
