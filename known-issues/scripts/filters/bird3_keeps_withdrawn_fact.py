#!/usr/bin/env python3
"""An origin drops its provider by mistake, and lists it again at once. BIRD 3 must then use all its routes again.

The customer announces 200,000 prefixes of that origin, and the provider a default route. With --second-leak no policy
changes: two leaks over different hops arrive 0.3 s apart, and both must be denied.
--control waits 15 s between the two changes of the filter. --kind bird uses BIRD 2 and a generated filter.
"""
import json
import re
import sys
import time
import urllib.request

from filterlab import (CUSTOMER, LEAKED_PATHS, ORIGIN, PEER, PROVIDER, TRANSIT, VALID_PATHS, Lab, Router, create_table, get_option, log_step,
                       require_condition, run_main, wait_until)


def create_policy_setter(lab, asn):
    """Uses the API, since the start of a command takes longer than BIRD's pass over the table."""
    text = lab.run_client("status", "--show-credential", asn=asn, check=False)
    url = re.search(r"http://[0-9.]+:\d+", text)[0] + f"/v1/networks/{asn}/policy?force=true"
    headers = {"Authorization": "Bearer " + re.search(r"(?i)credential:\s*(\S+)", text)[1], "Content-Type": "application/json"}

    def set_providers(providers):
        request = urllib.request.Request(url, json.dumps({"providers": providers}).encode(), headers, method="PATCH")
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).close()
    return set_providers


def count_denied_routes(router):
    return int(re.search(r"Total: (\d+) of", router.run_cli("show route table master4 table master6 where defined(hopproof_denied) count"))[1])


def count_patterns(lab):
    return lab.read_api("enforcement/filters?format=bird")["pattern_count"]


def check_repair(directory, is_control):
    lab = Lab(directory, heap="1g", compiler_level=4)
    router = Router(lab, get_option("--kind", "bird3")).start()
    speakers = router.connect_speakers()
    set_providers = create_policy_setter(lab, ORIGIN)
    prefixes = create_table(get_option("--count", 200_000))
    for prefix in ("0.0.0.0/0", "::/0"):
        speakers[PROVIDER].announce_route(prefix, [PROVIDER])
    speakers[CUSTOMER].announce_table(prefixes, VALID_PATHS[CUSTOMER])
    require_condition(lambda: len(speakers[PROVIDER].received_paths) == len(prefixes), 90, "the valid routes")
    time.sleep(5)
    is_second_leak = "--second-leak" in sys.argv
    if is_second_leak:
        speakers[CUSTOMER].announce_route("10.1.0.0/24", LEAKED_PATHS[CUSTOMER])
    else:
        set_providers([PEER, PROVIDER, TRANSIT])
    require_condition(lambda: wait_until(lambda: count_patterns(lab), 30, 0.02), 0, "the first fact")
    time.sleep(15 if is_control else get_option("--delay", 0.3))
    if is_second_leak:
        speakers[CUSTOMER].announce_route(prefixes[0], [CUSTOMER, PEER, ORIGIN])
    else:
        set_providers([PEER, CUSTOMER, PROVIDER, TRANSIT])
    for _ in range(4):
        time.sleep(15)
        denied_count = count_denied_routes(router)
        log_step(f"{denied_count} denied routes; the provider gets {len(speakers[PROVIDER].received_paths)}; "
                 f"the node has {count_patterns(lab)} patterns and {len(lab.list_leaks())} leaks on the first page; warnings: {lab.list_warnings()}")
    if router.kind == "bird3":
        log_step(router.run_cli("show route table hopproof_facts all"))
        router.run_cli("reload filters in customer_64502")
        time.sleep(10)
        log_step(f"{count_denied_routes(router)} denied routes after a manual reload of the filter")
    if is_second_leak:
        return denied_count < 2, f"{router.kind}: {2 - denied_count} of 2 leaks are in use after 60 s"
    return denied_count > 0, f"{router.kind}: {denied_count} of {len(prefixes)} valid routes are denied 60 s after the repair"


run_main(check_repair)
