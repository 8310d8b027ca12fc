#!/usr/bin/env python3
"""A command beside a running node takes back the budget's refill since the record's last write.

With `guess_limit = 1000000` one charge is refilled every 10.4 s. The script spends 6 charges, waits until all are
refilled, and runs `rotate credential router`. `--control` runs `enforcement mode enforce` instead.
"""

from record_lab import IS_CONTROL, SetupError, print_progress, run_scenario, wait_until


def run_test(federation):
    federation.start()
    prover, querier = federation.start_networks(
        64500, 64510, appended_config={64500: "[budget]\nguess_limit = 1000000\nquerier_guess_limit = 1000000\n"})

    def get_spent_guesses():
        report = prover.call_api("GET", "budget")
        return next(value for key, value in report.items() if "spent" in key)

    for subject in range(100000, 100300):
        querier.ask_question(64500, subject)
        if get_spent_guesses() >= 24:
            break
    else:
        raise SetupError("300 questions did not cost 6 charges")
    print_progress("spent guesses:", get_spent_guesses())
    wait_until("the refill", lambda: get_spent_guesses() == 0, 100)
    print_progress("spent guesses:", get_spent_guesses())
    if IS_CONTROL:
        prover.run_client("enforcement", "mode", "enforce")
    else:
        prover.run_command("rotate", "credential", "router")
    spent_count = get_spent_guesses()
    return spent_count > 0, f"after the command, and without a question, {spent_count} guesses are spent; expected 0"


run_scenario(run_test)
