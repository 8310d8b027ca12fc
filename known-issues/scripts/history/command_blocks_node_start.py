#!/usr/bin/env python3
"""A node that starts while a `--config` command runs must start, or exit with a status after which systemd restarts it.

The node is killed. `rotate keys` and the node's next start then begin together, up to five times.
`--control` starts the node after the command has ended.
"""
import asyncio

from cluster import print_progress, run_command, run_main, start_small_federation, wait_until


async def run_scenario(cluster, is_control):
    host, _ = await start_small_federation(cluster, host_count=1, relay_count=1)

    async def has_started_or_exited():
        return not cluster.is_running(host) or await cluster.is_ready([64501])
    for _ in range(2 if is_control else 5):
        await cluster.kill_process(host)
        command = asyncio.create_task(run_command("rotate", "keys", "--timeout", 0, "--config", host.directory / "node.toml"))
        await (command if is_control else asyncio.sleep(0.5))
        await cluster.start_process(host)
        await wait_until(has_started_or_exited, 90, "the node has started or exited")
        await command
        if host.child.returncode == 2:
            print_progress((cluster.directory / f"{host.name}.out").read_text().splitlines()[-1])
            print("BUG: the node exited with 2, after which its systemd unit does not restart it")
            return 1
    print("OK: no start exited with 2")
    return 0


if __name__ == "__main__":
    run_main(run_scenario)
