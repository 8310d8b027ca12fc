#!/usr/bin/env python3
"""An incident must not end while its leak is announced.

An ASPA record of a non-member proves a leak. The verifier's node crashes, and the record reaches `max_age_seconds`
before the restart. The router then announces the leak again. `--control` renews the record before the restart.
"""
import asyncio
import json
import struct
import time

from cluster import (NON_MEMBER_ASNS, ROLE_CUSTOMER, SetupError, decode_result, encode_frame, encode_update, open_stream,
                     read_frames, run_main, wait_until)

LEAKER, VERIFIER, PROVIDER = 64501, 64502, NON_MEMBER_ASNS[0]
MAX_AGE_SECONDS, HOLD_DOWN_SECONDS, TIMEOUT_SECONDS = 30, 2, 225


def write_records(aspa_file):
    new_file = aspa_file.with_suffix(".new")
    new_file.write_text(json.dumps({"metadata": {"generated": int(time.time())},
                                    "aspas": [{"customer": f"AS{PROVIDER}", "providers": ["AS0"]}]}))
    new_file.replace(aspa_file)


async def announce_leak(cluster, host, results):
    """Keeps the session open, and appends each result of the route to `results`."""
    reader, writer = await open_stream(host, VERIFIER, cluster.router_credentials[VERIFIER])
    async for _, frame_type, body in read_frames(reader):
        if frame_type == 0x82:
            writer.write(encode_frame(4, struct.pack(">IIQ", 0, 1, 0) + encode_update([LEAKER, PROVIDER], ROLE_CUSTOMER)))
        elif frame_type in (0x84, 0x85):
            results.append(decode_result(body[16 if frame_type == 0x84 else 12:]))


async def run_scenario(cluster, is_control):
    aspa_file = cluster.directory / "aspa.json"
    write_records(aspa_file)
    await cluster.start({LEAKER: 1, VERIFIER: 1}, replica_count=1, relay_count=1, node_settings=(
        f'\n[aspa]\nsource = "{aspa_file}"\nmax_age_seconds = {MAX_AGE_SECONDS}\n[leaks]\nhold_down_seconds = {HOLD_DOWN_SECONDS}\n'))
    leaker, host = cluster.list_processes("node")
    await cluster.require_success(leaker, "PUT", "policy", dict(providers=[PROVIDER, VERIFIER], peers=[], customers=[]))
    await cluster.require_success(host, "PUT", "policy", dict(providers=[], peers=[], customers=[LEAKER]))
    write_records(aspa_file)
    await wait_until(cluster.is_ready, 60, "all hosts are ready")

    async def has_state(state):
        incidents = (await cluster.require_success(host, "GET", "incidents"))["incidents"]
        return [incident["state"] for incident in incidents] == [state]

    async def has_started():
        return (await cluster.send_request(host, "GET", "status"))[1].get("state") == "ready"
    write_records(aspa_file)
    first_session = asyncio.create_task(announce_leak(cluster, host, []))
    await wait_until(lambda: has_state("leaking"), 20, "the incident has started")
    await asyncio.sleep(3)
    await cluster.kill_process(host)
    await asyncio.gather(first_session, return_exceptions=True)
    await asyncio.sleep(MAX_AGE_SECONDS)
    if is_control:
        write_records(aspa_file)
    await cluster.start_process(host)
    await wait_until(has_started, 60, "the node has restarted")
    results = []
    session = asyncio.create_task(announce_leak(cluster, host, results))
    has_ended = await wait_until(lambda: has_state("ended"), 15 * HOLD_DOWN_SECONDS)
    if session.done() or not results or results[-1]["verdict"] == "valid":
        raise SetupError(f"the session has ended, or the route's results {results} show no possible leak")
    print(f"{'BUG: the incident has ended' if has_ended else 'OK: the incident is open'}; the announced leak is "
          f"{results[-1]['verdict']} ({results[-1]['reason']})")
    return int(has_ended)


run_main(lambda *arguments: asyncio.wait_for(run_scenario(*arguments), TIMEOUT_SECONDS))
