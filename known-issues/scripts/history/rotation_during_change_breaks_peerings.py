#!/usr/bin/env python3
"""After `rotate keys` and its epoch, a peering whose route carries both link tokens must be `valid` again.

AS64501 does not seal, and AS64503 verifies its peering with AS64502. The host of AS64501 learns of `rotate keys` while it
builds the tree of a change of providers. A pause of the host aligns the two, and one disk write that takes 3 s widens the
race. `--control` keeps the pause and the slow write, and makes the change afterwards.
`--no-faults` only makes changes beside each of up to 50 rotations.
"""
import asyncio
import itertools
import sys

from cluster import (NON_MEMBER_ASNS, ROLE_OBSERVER, SetupError, print_progress, run_command, run_main, verify_route,
                     wait_until)

HAS_NO_FAULTS = "--no-faults" in sys.argv
ROTATION_COUNT = 50 if HAS_NO_FAULTS else 5


async def run_scenario(cluster, is_control):
    await cluster.start({64501: 1, 64502: 1, 64503: 1}, relay_count=1)
    last_asn = 2097999 if HAS_NO_FAULTS else 2297999
    await run_command("federation", "list-asns", "--federation", cluster.federation_file, f"2000000-{last_asn}")
    host, peer, verifier = cluster.list_processes("node")
    await cluster.kill_process(host)
    cluster.mount_disk(host, is_ext4=True)
    await cluster.start_process(host)

    async def has_started():
        return (await cluster.send_request(host, "GET", "status"))[1].get("state") == "no_policy"
    await wait_until(has_started, 90, f"{host} has started")
    await cluster.require_success(host, "PUT", "policy", dict(providers=[], peers=[64502], customers=[]))
    await cluster.require_success(peer, "PUT", "policy", dict(providers=[], peers=[64501], customers=[]))
    await cluster.require_success(verifier, "PUT", "policy", dict(providers=[], peers=[], customers=[]))
    await cluster.require_success(host, "POST", "sealing/disable")
    await wait_until(cluster.is_ready, 60, "all hosts are ready")
    communities = [(await cluster.require_success(host, "GET", "tokens"))["links"][0]["export_community"],
                   (await cluster.require_success(peer, "GET", "tokens"))["links"][0]["import_community"]]
    providers = itertools.cycle(NON_MEMBER_ASNS[:50])

    async def change_providers():
        await cluster.require_success(host, "PATCH", "policy?force=true", {"providers": [next(providers)]})

    def rotate_keys():
        return asyncio.create_task(run_command("rotate", "keys", "--timeout", 0, "--config", host.directory / "node.toml"))

    async def rotate_during_pause():
        cluster.pause_process(host)
        await rotate_keys()
        cluster.freeze_disk(host)
        change = asyncio.create_task(asyncio.sleep(0) if is_control else change_providers())
        await asyncio.sleep(0.1)
        cluster.resume_process(host)
        await asyncio.sleep(3)
        cluster.thaw_disks()
        await change

    async def rotate_beside_changes():
        rotation = rotate_keys()
        while not (is_control or rotation.done()):
            await change_providers()
            await asyncio.sleep(0.1)
        await rotation

    async def get_result():
        return await verify_route(cluster, verifier, [64502, 64501], ROLE_OBSERVER, communities)

    async def is_valid():
        return (await get_result())["verdict"] == "valid"
    await wait_until(is_valid, 40, "the peering is valid")
    for rotation_index in range(ROTATION_COUNT):
        await (rotate_beside_changes() if HAS_NO_FAULTS else rotate_during_pause())
        await asyncio.sleep(0.6)
        await change_providers()
        # The verifier keeps an opened claim for the epoch of its end.
        await cluster.require_success(peer, "POST", "policy/reset-claim?force=true")
        await asyncio.sleep(0.6)
        if await wait_until(is_valid, 45):
            print_progress(f"valid after rotation {rotation_index + 1}")
            continue
        print_progress(f"45 s after rotation {rotation_index + 1}:", await get_result())
        await change_providers()
        is_repaired = await wait_until(is_valid, 35)
        print_progress("35 s after a further epoch:", await get_result())
        await cluster.kill_process(host)
        await cluster.start_process(host)
        if not await wait_until(is_valid, 90):
            raise SetupError("a restart does not repair the peering, so the cause is another")
        print(f"BUG: the peering stayed unknown after rotate keys until {'a further epoch' if is_repaired else 'a restart of the host'}")
        return 1
    print(f"OK: the peering was valid after each of {ROTATION_COUNT} rotations")
    return 0


if __name__ == "__main__":
    run_main(run_scenario)
