"""A host that a network has left must be healthy for its other networks.

AS64501 moves away with 'backup --as' and 'restore --move'. The old host then restarts and runs 'move'. --control moves nothing.
"""
from record_lab import IS_CONTROL, Host, poll_until, print_progress, run_command, run_scenario


def check_health(federation):
    host, tenant = federation.start().start_shared_host(64500, 64501)
    if not IS_CONTROL:
        host.run_command("recovery-key", "create", "--as", 64501)
        new_home = Host(federation, "new-home", 64501)
        new_home.directory.mkdir()
        (new_home.directory / "federation.toml").write_text(federation.file.read_text())
        run_command(*host.create_backup("tenant.backup", "--as", 64501), "--config", new_home.config, "--move")
        new_home.configure().start()
        tenant.wait_for_state("moved")
    host.stop()
    host.run_command("move")
    host.start().wait_for_state("ready")
    poll_until(lambda: host.send_request("GET", "/health")[0] == 200, 30)
    status = host.send_request("GET", "/health")[0]
    result = host.run_client("status", "--wait", 5, check=False)
    print_progress(result.output[:260])
    return status != 200, f"AS64500 is {host.get_state()}; /health returns {status}, and status exits with {result.returncode}"


run_scenario(check_health)
