#!/usr/bin/env python3
"""A token whose overlap has ended must stay refused, also after a host's clock steps back.

AS64501 requires link tokens and does not seal. It rotates them with an overlap of 5 s, and writes its record after the
overlap. Its clock then steps back ten minutes. `--control` leaves the clock right.
"""
import asyncio

from cluster import NON_MEMBER_ASNS, ROLE_OBSERVER, SetupError, print_progress, run_main, start_small_federation, verify_route


async def run_scenario(cluster, is_control):
    cluster.has_fake_clocks = True
    host, verifier = await start_small_federation(cluster, host_count=1, relay_count=1)
    providers = list(NON_MEMBER_ASNS[:3])
    await cluster.require_success(host, "PATCH", "policy?force=true", {"providers": providers})
    await cluster.require_success(host, "POST", "sealing/disable")
    await cluster.require_success(host, "PATCH", "budget/settings", {"guess_limit": 0})
    tokens = {link["neighbor"]: link["export_community"] for link in (await cluster.require_success(host, "GET", "tokens"))["links"]}

    async def is_token_accepted(provider):
        for _ in range(12):
            if (await verify_route(cluster, verifier, [provider, 64501], ROLE_OBSERVER, [tokens[provider]]))["verdict"] == "valid":
                return True
            await asyncio.sleep(0.5)
        return False
    if not await is_token_accepted(providers[0]):
        raise SetupError("a current token is refused")
    await cluster.require_success(host, "POST", "tokens/rotate", {"overlap_seconds": 5})
    await asyncio.sleep(8)
    await cluster.require_success(host, "POST", "policy/reset-claim")
    if await is_token_accepted(providers[1]):
        raise SetupError("a retired token is accepted before the clock step")
    print_progress("the retired token is refused after the overlap")
    cluster.set_clock_offset(host, 0 if is_control else -600)
    await asyncio.sleep(3)
    is_accepted = await is_token_accepted(providers[2])
    print("BUG: the retired token is accepted again" if is_accepted else "OK: the retired token stays refused")
    return int(is_accepted)


if __name__ == "__main__":
    run_main(run_scenario)
