#!/usr/bin/env python3
"""ASPA records drop only on expiry, file removal or at 7,200 s of age, also after the wall clock has been corrected.

A public ASPA record in a fresh file proves a leak. The node restarts with its wall clock 8 hours ahead, and the clock is
corrected once the node is ready. Control: the clock is right at the restart.
"""
import json
import signal
import time

from node_lab import encode_update, format_result, run_scenario, wait_until

NON_MEMBER, CUSTOMER, VERIFIER = 64505, 64504, 64510
POLICIES = {CUSTOMER: {"providers": [VERIFIER]}, VERIFIER: {}}
CUSTOMER_ROLE, OBSERVED_SECONDS = 1, 60


def verify_leak(federation):
    return federation.open_stream(VERIFIER).verify_update(encode_update([CUSTOMER, NON_MEMBER], role=CUSTOMER_ROLE))


def check_records(federation, is_control):
    name, aspa_file = f"as{VERIFIER}", federation.directory / "aspa.json"
    generated_seconds = int(time.time())
    aspa_file.write_text(json.dumps({"metadata": {"generated": generated_seconds},
                                     "aspas": [{"customer": f"AS{NON_MEMBER}", "providers": ["AS0"]}]}))
    federation.fake_wall_clock([name])
    federation.start(POLICIES, config_suffixes={VERIFIER: f'[aspa]\nsource = "{aspa_file}"\n'})
    wait_until(lambda: verify_leak(federation).leak_proven, 30, "the proof of the leak")
    federation.stop_process(name, signal.SIGTERM)
    federation.set_clock_offset(0 if is_control else 8 * 3600)
    federation.start_process(name)
    federation.wait_for_node(VERIFIER)
    federation.set_clock_offset(0)
    time.sleep(OBSERVED_SECONDS)
    result = verify_leak(federation)
    status = federation.require_request(VERIFIER, "GET", "/status").get("aspa")
    return not result.leak_proven, (f"{OBSERVED_SECONDS} s after the correction the file is {int(time.time()) - generated_seconds} s"
                                    f" old; the leak is {format_result(result)}; the status of the records is {status}")


run_scenario(check_records)
