#!/usr/bin/env python3
"""An acknowledged exemption must stay until it expires, also if one host's clock is wrong for a while.

The first host adds an exemption for one hour. The standby's clock is two hours ahead while it adds another, and is then
corrected. `--control` leaves the clock right.
"""
import asyncio

from cluster import run_main, start_small_federation


async def run_scenario(cluster, is_control):
    cluster.has_fake_clocks = True
    first, standby, _ = await start_small_federation(cluster, relay_count=1)
    await cluster.require_success(first, "POST", "enforcement/exemptions", dict(origin=64496, comment="first", expires="1h"))
    cluster.set_clock_offset(standby, 0 if is_control else 7200)
    await asyncio.sleep(4)
    await cluster.require_success(standby, "POST", "enforcement/exemptions", dict(origin=64497, comment="second"))
    cluster.set_clock_offset(standby, 0)
    await asyncio.sleep(4)
    comments = [exemption["comment"] for exemption in (await cluster.require_success(first, "GET", "enforcement"))["exemptions"]]
    print(f"{'OK' if 'first' in comments else 'BUG'}: the host with the right clock lists the exemptions {comments}")
    return int("first" not in comments)


if __name__ == "__main__":
    run_main(run_scenario)
