"""A backup holds the recovery key if that is on the machine, and says so only if it does.

The second network of a shared host gets its own recovery key, which 'backup --as' demands. Both keys stay beside node.toml.
The host is backed up, rotates its key with 'move', and is lost. --control keeps one recovery key for both networks.
"""
from record_lab import IS_CONTROL, poll_until, print_progress, run_scenario


def check_backup(federation):
    host, tenant = federation.start().start_shared_host(64500, 64501)
    host.take_recovery_key().unlink()
    host.run_command("recovery-key", "create")
    if not IS_CONTROL:
        host.run_command("recovery-key", "create", "--as", 64501)
    print_progress("keys beside node.toml:", sorted(path.name for path in host.directory.glob("*.key")))
    restore = host.create_backup("shared.backup")
    print_progress("backup:", host.backup_output)
    host.stop()
    host.run_command("move")

    replacement = host.create_replacement("replacement")
    print_progress("restore --move:", replacement.run_command(*restore, "--move", check=False).output)
    replacement.start().wait_for_state("ready")
    restored = replacement.select_network(64501, tenant.read_credential())
    poll_until(lambda: restored.get_state() == "ready", 15)
    state = restored.get_state()
    is_claimed = "includes the recovery key" in host.backup_output
    return state != "ready", f"backup claimed to include the recovery key: {is_claimed}; AS64501 is {state[:70]}"


run_scenario(check_backup)
