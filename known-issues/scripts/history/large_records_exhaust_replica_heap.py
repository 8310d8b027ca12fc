#!/usr/bin/env python3
"""Repeated changes of networks with large records must not exhaust the replicas' heap. No fault is needed.

Two hubs with 80,000 customers each change a setting repeatedly. The heap of each replica is 384 MiB.
`--control` gives each hub 100 customers.
"""
import asyncio
import random

from cluster import print_progress, run_main, start_small_federation

MAX_WRITE_COUNT, TIMEOUT_SECONDS = 700, 225


async def run_scenario(cluster, is_control):
    hosts = await start_small_federation(cluster, host_count=1, relay_count=1)
    replicas = cluster.list_processes("log")
    for host in hosts:
        customers = random.sample(range(2000000, 400000000), 100 if is_control else 80000)
        await cluster.require_success(host, "PATCH", "policy", {"add_customers": customers})
    statuses = []

    async def send_changes(host):
        while len(statuses) < MAX_WRITE_COUNT and all(map(cluster.is_running, replicas)):
            body = {"max_unrouted_prefixes": 30000 + len(statuses)}
            statuses.append((await cluster.send_request(host, "PUT", "enforcement/limit", body))[0])
    await asyncio.gather(*map(send_changes, hosts))
    crashed = [replica for replica in replicas if not cluster.is_running(replica)]
    for replica in crashed:
        print_progress(replica, (cluster.directory / f"{replica.name}.out").read_text()[-200:])
    print(f"{'BUG' if crashed else 'OK'}: {len(crashed)} replicas exited after {statuses.count(200)} acknowledged changes")
    return int(bool(crashed))


run_main(lambda *arguments: asyncio.wait_for(run_scenario(*arguments), TIMEOUT_SECONDS))
