#!/usr/bin/env python3
"""After a restart a host must need only the log to decide its known paths, with all relays and other hosts down.

    early_routes_discard_saved_answers.py [--observer] [--routes N] [--control]

The verifier decides a table and stops with SIGTERM. The relay and the other member stop too. The verifier starts, and its
router announces the same table before the first sync with the log.
`--control` connects 10 s after the first sync instead.
"""
import asyncio
import collections
import random
import signal
import struct
import sys

from cluster import (NETWORK_ERRORS, NON_MEMBER_ASNS, ROLE_FROM_POLICY, ROLE_OBSERVER, decode_result, encode_frame, encode_update,
                     open_stream, print_progress, read_frames, run_command, run_main, wait_until)

ROUTE_COUNT = int(sys.argv[sys.argv.index("--routes") + 1]) if "--routes" in sys.argv else 2000
ROLE = ROLE_OBSERVER if "--observer" in sys.argv else ROLE_FROM_POLICY
FILLER_PATH_COUNT = 1000
ORIGINS = range(2000000, 2000000 + ROUTE_COUNT)


async def watch_table(cluster, host, outcomes):
    """Connects until `host` accepts, announces the table, and keeps each route's last outcome in `outcomes`."""
    table = b"".join(encode_frame(4, struct.pack(">IIQ", 0, index, index) + encode_update([64502, origin], ROLE, prefix_index=index))
                     for index, origin in enumerate(ORIGINS))
    while True:
        writer = None
        try:
            reader, writer = await open_stream(host, 64501, cluster.router_credentials[64501])
            async for _, frame_type, body in read_frames(reader):
                if frame_type == 0x82:
                    writer.write(table)
                elif frame_type in (0x84, 0x85):
                    offset = 8 if frame_type == 0x84 else 4
                    result = decode_result(body[offset + 8:])
                    outcomes[struct.unpack_from(">Q", body, offset)[0]] = result["reason"] or result["verdict"]
        except NETWORK_ERRORS:
            await asyncio.sleep(0.05)
        finally:
            if writer:
                writer.transport.abort()


async def fill_cache(cluster, host):
    """Verifies paths of listed non-members, whose links give `links.bin` the size that a full table does."""
    reader, writer = await open_stream(host, 64501, cluster.router_credentials[64501])
    result_count = 0
    async for _, frame_type, _ in read_frames(reader):
        result_count += frame_type == 0x83
        if result_count == FILLER_PATH_COUNT:
            break
        if frame_type in (0x82, 0x83):
            update = encode_update(random.sample(NON_MEMBER_ASNS, 201), ROLE_OBSERVER)
            writer.write(encode_frame(3, struct.pack(">II", 0, result_count) + update))
    writer.transport.abort()


async def run_scenario(cluster, is_control):
    await cluster.start({64501: 1, 64502: 1}, relay_count=1)
    verifier, prover = cluster.list_processes("node")
    await run_command("federation", "list-asns", "--federation", cluster.federation_file, f"{ORIGINS[0]}-{ORIGINS[-1]}")
    await cluster.require_success(verifier, "PUT", "policy", dict(providers=[64502], peers=[], customers=[]))
    await cluster.require_success(prover, "PUT", "policy", dict(providers=list(ORIGINS), peers=[], customers=[64501]))
    await wait_until(cluster.is_ready, 90, "all hosts are ready")
    outcomes = {}

    async def is_table_valid():
        return list(outcomes.values()).count("valid") == ROUTE_COUNT

    async def is_verifier_ready():
        return (await cluster.send_request(verifier, "GET", "status"))[1].get("state") == "ready"
    router = asyncio.create_task(watch_table(cluster, verifier, outcomes))
    await wait_until(is_table_valid, 120, "the table is valid")
    router.cancel()
    await fill_cache(cluster, verifier)
    await cluster.kill_process(verifier, signal.SIGTERM)
    print_progress("links.bin has", (verifier.data_directory / "links.bin").stat().st_size, "bytes")
    for process in prover, *cluster.list_processes("relay"):
        await cluster.kill_process(process)
    outcomes.clear()
    partition = cluster.block_traffic([verifier], cluster.list_processes("log"), action="reject with tcp reset")
    await cluster.start_process(verifier)

    async def has_all_results():
        return len(outcomes) == ROUTE_COUNT
    if not is_control:
        router = asyncio.create_task(watch_table(cluster, verifier, outcomes))
        await wait_until(has_all_results, 90, "the router has announced its table")
    cluster.unblock_traffic(partition)
    await wait_until(is_verifier_ready, 90, "the verifier is ready")
    if is_control:
        await asyncio.sleep(10)
        router = asyncio.create_task(watch_table(cluster, verifier, outcomes))
    is_decided = await wait_until(is_table_valid, 35)
    print_progress(*(line for line in (cluster.directory / f"{verifier.name}.out").read_text().splitlines() if "restored" in line))
    print(f"{'OK' if is_decided else 'BUG'}: the known paths after the restart: {dict(collections.Counter(outcomes.values()))}")
    return int(not is_decided)


if __name__ == "__main__":
    run_main(run_scenario)
