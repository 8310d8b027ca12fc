"""A restore keeps the stricter of each budget limit.

A host of two networks has guess_limit 0, and loses node.toml. It is restored with the recovery key of one network.
--control restores it with a key of both.
"""
import tomllib

from record_lab import IS_CONTROL, SetupError, poll_until, print_progress, run_scenario


def read_limits(clients):
    return [client.call_api("GET", "budget")["settings"]["guess_limit"] for client in clients]


def check_restore(federation):
    host, tenant = federation.start().start_shared_host(64500, 64501)
    key_file = host.take_recovery_key()
    host.stop()
    if IS_CONTROL:
        key_file.unlink()
        host.run_command("recovery-key", "create", "--output", key_file)
    host.config.write_text(host.config.read_text().replace("budget.guess_limit = 32", "budget.guess_limit = 0"))
    host.start().wait_for_state("ready")
    tenant.wait_for_state("ready")
    if not poll_until(lambda: read_limits((host, tenant)) == [0, 0], 20):
        raise SetupError("guess_limit is not 0 before the restore")
    host.stop()
    host.config.unlink()
    print_progress("restore:", host.run_command("restore", "--input", key_file).output)
    host.http_address = tenant.http_address = tomllib.loads(host.config.read_text())["http"]["listen"]
    host.configure().start().wait_for_state("ready")
    tenant.wait_for_state("ready")
    poll_until(lambda: read_limits((host, tenant)) != [0, 0], 8)
    limits = read_limits((host, tenant))
    return limits != [0, 0], f"guess_limit of the two networks was [0, 0], and is {limits}"


run_scenario(check_restore)
