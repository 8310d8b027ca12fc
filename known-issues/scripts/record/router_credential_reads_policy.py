#!/usr/bin/env python3
"""The router credential, which `GET policy` refuses, reads all three lists with one `batch` of one-hop paths.

`--control` sends the same batch with the metrics credential.
"""
import http.client
import json

from record_lab import IS_CONTROL, SetupError, print_progress, run_scenario

POLICY = {"providers": [100007, 101200], "peers": [100500, 100501, 101999], "customers": [100900, 101001]}
LIST_NAMES = {"down": "providers", "peer": "peers", "up": "customers"}


def run_test(federation):
    federation.start()
    host, = federation.start_networks(64500)
    host.set_policy(**POLICY)
    host.run_client("budget", "set", "--guess-limit", 0)
    credential = host.call_api("GET", "metrics-credential")["credential"] if IS_CONTROL else host.read_credential("router")
    if (status := host.send_request("GET", "policy", credential=credential)[0]) != 403:
        raise SetupError(f"GET policy returned {status}; expected 403")
    connection = http.client.HTTPConnection(host.http_address, timeout=60)
    connection.request("POST", "/v1/networks/64500/batch",
                       "".join(json.dumps({"as_path": [asn]}) + "\n" for asn in range(100000, 102000)),
                       {"Authorization": f"Bearer {credential}"})
    response = connection.getresponse()
    lists = {name: [] for name in POLICY}
    for line in response.read().splitlines() if response.status == 200 else ():
        for hop in json.loads(line).get("hops", ()):
            if hop["type"] in LIST_NAMES:
                lists[LIST_NAMES[hop["type"]]].append(hop["from"])
    print_progress(f"batch returned {response.status}; the hop types give {lists}")
    found_count = sum(len(set(lists[name]) & set(POLICY[name])) for name in POLICY)
    return found_count > 0, f"without the operator credential, one request shows {found_count} of 7 relationships; expected 0"


run_scenario(run_test)
