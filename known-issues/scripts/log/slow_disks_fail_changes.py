#!/usr/bin/env python3
"""Each sync of raft.wal takes 1.2 s at all three replicas, while members make 5 changes a second. It needs strace.

The changes must succeed, and a host that makes none must keep deciding. --control has syncs of 0.1 s.
"""
import itertools
import signal
import sys
import threading
import time

from log_federation import Replica, print_step, run_main, wait_until

OBSERVATION_SECONDS, TIMEOUT_SECONDS = 90, 215


def send_changes(hosts, statuses):
    """Starts one change every 200 ms, each for another network, without waiting for the earlier ones."""
    def send_change(host, asn, limit):
        statuses.append(host.call_api(asn, "PUT", "enforcement/limit", {"max_unrouted_prefixes": limit})[0])
    for number in itertools.count(1):
        host = hosts[number % len(hosts)]
        asn = host.asns[number // len(hosts) % len(host.asns)]
        threading.Thread(target=send_change, args=(host, asn, number), daemon=True).start()
        time.sleep(0.2)


def run_scenario(federation, is_control):
    signal.signal(signal.SIGALRM, lambda *_: sys.exit(2))
    signal.alarm(TIMEOUT_SECONDS)
    federation.create(300, host_count=3, relay_count=2)
    federation.start_log()
    federation.start_hosts()
    *writers, observer = federation.hosts
    asn = next(asn for asn in observer.asns if federation.policies[asn]["customers"])
    path = f"verify?path={federation.policies[asn]['customers'][0]}&role=customer"
    wait_until("a Valid verdict", lambda: observer.call_api(asn, "GET", path)[1].get("verdict") == "valid", 30)
    statuses = []
    threading.Thread(target=send_changes, args=(writers, statuses), daemon=True).start()
    for replica in federation.replicas:
        federation.delay_system_calls(replica, replica.data_directory / "raft.wal", "fdatasync", 0.1 if is_control else 1.2)
    start_time, results, max_age_seconds = time.monotonic(), [], 0
    while time.monotonic() - start_time < OBSERVATION_SECONDS:
        time.sleep(1)
        results.append(observer.call_api(asn, "GET", path)[1])
        max_age_seconds = max(max_age_seconds, *(host.read_metrics().get("log_sync_age_seconds", 0) for host in federation.hosts))
        if len(results) % 15 == 0:
            states = [(values["state"], values.get("term")) for values in map(Replica.read_metrics, federation.replicas)]
            print_step(f"{states}; the verdict is {results[-1].get('verdict')}, {results[-1].get('reason')}")
    stale_count = sum(result.get("reason") == "stale_log" for result in results)
    failed_count = sum(status != 200 for status in statuses)
    return stale_count + failed_count > 0, (
        f"{stale_count} of {len(results)} verdicts were stale_log, the oldest sync of a host was {max_age_seconds:.0f} s old,"
        f" and {failed_count} of {len(statuses)} changes failed")


run_main(run_scenario)
