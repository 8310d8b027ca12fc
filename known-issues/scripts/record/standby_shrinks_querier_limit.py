#!/usr/bin/env python3
"""With a standby and a large `guess_limit`, a querier is refused after 3 charges, whatever `querier_guess_limit` says.

The limits are 10,000 and 400 guesses. One standby may take a 24th of a limit, so 96 of the querier's 100 charges remain.
`--control` adds no standby.
"""
from record_lab import IS_CONTROL, print_progress, run_scenario


def run_test(federation):
    federation.start()
    prover, querier = federation.start_networks(64500, 64510)
    prover.run_client("budget", "set", "--guess-limit", 10000, "--querier-guess-limit", 400)
    if not IS_CONTROL:
        prover.add_standby("standby").start().wait_for_state("ready").wait_for_health()
    for subject in range(100000, 102000):
        querier.ask_question(64500, subject)
        report = prover.call_api("GET", "budget")
        if report["queriers"] and report["queriers"][0]["is_exhausted"]:
            break
    charge_count = len(report["queriers"][0]["subjects"])
    print_progress(f"status {report['status']}, {report['spent_guess_count']} of {report['effective_guess_limit']} guesses;",
                   "the next question:", querier.ask_question(64500, subject + 1))
    return charge_count < 96, f"the querier is exhausted after {charge_count} charges; expected at least 96"


run_scenario(run_test)
