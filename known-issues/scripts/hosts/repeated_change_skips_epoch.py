#!/usr/bin/env python3
"""P4: a PUT that follows a failed change of customers is acknowledged without an epoch, so a partitioned host keeps another list.

AS64502 passes a route from its provider AS64503 to AS64501, which is a leak only while it is AS64501's customer. One host is
partitioned from the others while a client adds and removes that customer, until a PUT to the committer fails or is not replicated.
By default there are three hosts, and the client repeats that PUT at the reachable standby. With `--revert` there are two,
and the client sets the former list at the standby. `--control` sends the second PUT to the committer.
"""
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "core"))
from core_cluster import *

IS_REVERT, TRIAL_TIMEOUT_SECONDS, FRESHNESS_SECONDS = "--revert" in sys.argv, 90, 35


async def run_scenario(federation, is_control):
    await federation.start({64501: 2 if IS_REVERT else 3, 64502: 1, 64503: 1}, replica_count=1, relay_count=1)
    hosts, (neighbor,), (origin,) = federation.hosts_by_asn.values()
    committer, standby = hosts[:2]
    for host, providers, customers in (committer, [], [64502]), (neighbor, [64503], []), (origin, [], [64502]):
        await federation.require_success(host, "PUT", "policy", create_policy(providers, customers=customers))

    async def is_leak_proven(host):
        return (await federation.send_request(host, "GET", "verify?path=64502,64503"))[1].get("leak_proven", False)

    async def toggle_customer(stop_event):
        """Returns (whether the last PUT lists the customer, its status, its response)."""
        is_customer = 64502 in (await federation.require_success(committer, "GET", "policy"))["customers"]
        while True:
            is_customer = not is_customer
            status, response = await federation.send_request(committer, "PUT", "policy", create_policy(customers=[64502] * is_customer))
            if status != 200 or not response["replicated"] or stop_event.is_set():
                return is_customer, status, response

    deadline = get_time() + TRIAL_TIMEOUT_SECONDS
    while True:
        if get_time() > deadline:
            raise SetupError("no PUT missed the partitioned host")
        await wait_until(federation.is_ready, 60, "all hosts are ready")
        await federation.require_success(committer, "PATCH", "policy", {"add_peers": [random.choice(NON_MEMBER_ASNS)]})
        await federation.require_success(committer, "PUT", "policy", create_policy(customers=[64502]))
        stop_event = asyncio.Event()
        client = asyncio.create_task(toggle_customer(stop_event))
        await asyncio.sleep(random.uniform(0.3, 0.5))
        rule = await asyncio.to_thread(federation.block_traffic, [hosts[-1]], hosts)
        stop_event.set()
        is_customer, status, response = await client
        print_progress("PUT during the partition:", status, response)
        if ("did not confirm" in response.get("error", "") or response.get("replicated") is False) and await is_leak_proven(hosts[-1]) != is_customer:
            break
        federation.unblock_traffic(rule)
    is_customer ^= IS_REVERT
    epoch = (await federation.require_success(committer, "GET", "status"))["epoch"]
    status, response = await federation.send_request(committer if is_control else standby, "PUT", "policy", create_policy(customers=[64502] * is_customer))
    print_progress(f"second PUT, in epoch {epoch}, AS64502 is a customer: {is_customer}:", status, response)
    if status != 200:
        return 0
    await asyncio.sleep(FRESHNESS_SECONDS)
    stale_count = 0
    for host in hosts:
        _, result = await federation.send_request(host, "GET", "verify?path=64502,64503")
        state = await read_state(federation, host)
        print_progress(host, state, result.get("verdict"), result.get("reason"), "/health:", (await federation.send_request(host, "GET", "/health"))[0])
        stale_count += state == "ready" and result.get("leak_proven", False) != is_customer
    print(f"hosts with the verdict of another list {FRESHNESS_SECONDS} s after the acknowledgement: {stale_count}")
    return int(stale_count > 0)


run_main(run_scenario)
