#!/usr/bin/env python3
"""`rotate credential` opens a log connection to the relay under the host's key, and the relay's open metrics show it.

`--control` changes the enforcement mode instead, which is a private write through the running node.
"""
import re
import threading
import time
import urllib.request

from record_lab import IS_CONTROL, run_scenario

METRICS_ADDRESS = "127.0.0.1:9472"


def count_log_connections():
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{METRICS_ADDRESS}/metrics") as response:
        return float(re.search(r"(?m)^hopproof_relay_log_connections (\S+)", response.read().decode())[1])


def run_test(federation):
    federation.start()
    federation.relay.stop()
    federation.relay.prepend_settings(metrics_listen=METRICS_ADDRESS)
    federation.relay.start()
    host, = federation.start_networks(64500)
    time.sleep(10)
    idle_count, counts = count_log_connections(), set()
    command = threading.Thread(target=lambda: host.run_client("enforcement", "mode", "report-only") if IS_CONTROL
                               else host.run_command("rotate", "credential", "router"))
    command.start()
    while command.is_alive():
        counts.add(count_log_connections())
        time.sleep(0.02)
    return max(counts) > idle_count, f"the relay has {idle_count:.0f} log connections before the command, and up to {max(counts):.0f} during it"


run_scenario(run_test)
