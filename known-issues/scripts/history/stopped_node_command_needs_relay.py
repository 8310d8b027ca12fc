#!/usr/bin/env python3
"""`rotate`, `standby` and `recovery-key` with `--config` must need no running node.

The operator stops the node, raises `guess_limit` in node.toml from 0 to 32, and runs those commands before the start.
`--control` leaves node.toml as it is.
"""
import re
import signal

from cluster import SetupError, print_progress, run_command, run_main, start_small_federation, wait_until


def set_guess_limit(config_file, guess_limit):
    text, count = re.subn(r"(?m)^((budget\.)?guess_limit) *=.*$", rf"\1 = {guess_limit}", config_file.read_text())
    config_file.write_text(text if count else f"{text}\n[budget]\nguess_limit = {guess_limit}\n")


async def run_scenario(cluster, is_control):
    host, _ = await start_small_federation(cluster, host_count=1, relay_count=1)
    config_file = host.directory / "node.toml"
    await cluster.kill_process(host, signal.SIGTERM)
    set_guess_limit(config_file, 0)
    await cluster.start_process(host)

    async def is_tokens_only():
        return (await cluster.send_request(host, "GET", "budget"))[1].get("status") == "tokens_only"
    await wait_until(is_tokens_only, 90, "guess_limit is 0")
    await cluster.kill_process(host, signal.SIGTERM)
    if not is_control:
        set_guess_limit(config_file, 32)
    failure_count = 0
    for arguments in (("rotate", "credential", "router"), ("rotate", "credential", "router"), ("rotate", "keys"),
                      ("recovery-key", "create", "--output", cluster.directory / "new.key"),
                      ("standby", "add", "--address", "127.0.0.1:1999", "--output", cluster.directory / "invitation")):
        status, _, error = await run_command(*arguments, "--config", config_file, check=False)
        print_progress(*arguments[:2], "exits with", status, error.strip())
        if status and "sealed epoch" not in error:
            raise SetupError(error)
        failure_count += status != 0
    print(f"{'BUG' if failure_count else 'OK'}: {failure_count} of 5 commands failed with the log and the relay up")
    return int(failure_count > 0)


if __name__ == "__main__":
    run_main(run_scenario)
