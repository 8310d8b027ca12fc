#!/usr/bin/env python3
"""A revoked host must report `access_denied` after a restart, and not that the log is unavailable.

The federation has one replica and a relay. The network rotates its keys, and is revoked while its host is stopped.
`--control` omits the rotation.
"""
import signal
import sys
import time

from record_lab import IS_CONTROL, poll_until, run_scenario

TIMEOUT_SECONDS = 200


def run_test(federation):
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
    signal.alarm(TIMEOUT_SECONDS)
    federation.start()
    host, = federation.start_networks(64500)
    if not IS_CONTROL:
        host.run_command("rotate", "keys")
        time.sleep(2)
    host.set_policy(providers=[64501])
    host.stop()
    federation.run_operator_command("revoke", 64500)
    host.start().wait_for_state("starting", "access_denied")
    poll_until(lambda: host.get_state() == "access_denied", 30)
    federation.wait_for_leader()
    status = host.call_api("GET", "status")
    return status["state"] != "access_denied", f"the revoked host is '{status['state']}'; expected 'access_denied'"


run_scenario(run_test)
