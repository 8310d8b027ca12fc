"""Restoring a host of several networks must leave alone a network that has left it.

AS64501 leaves the shared host as the manual advises: it adds a standby, and removes the old host. The shared host is then
backed up, loses its machine, and is restored with --move. --control restores it with a backup that has no recovery key.
"""
from record_lab import IS_CONTROL, poll_until, print_progress, run_scenario


def check_restore(federation):
    host, tenant = federation.start().start_shared_host(64500, 64501)
    host.take_recovery_key()
    host.run_command("recovery-key", "create")
    new_home = host.add_standby("new-home", 64501).start().select_network(64501, tenant.read_credential())
    new_home.wait_for_state("ready")
    new_home.run_command("standby", "remove", "--address", host.address)
    tenant.wait_for_state("moved")
    print_progress("AS64501 has left the shared host")
    if IS_CONTROL:
        host.take_recovery_key()
    restore = host.create_backup("shared.backup")
    host.kill()
    replacement = host.create_replacement("replacement")
    result = replacement.run_command(*restore, "--move")
    print_progress("restore --move:", result.output)
    replacement.start().wait_for_state("ready")
    poll_until(lambda: new_home.get_state() != "ready", 30)
    state = new_home.get_state()
    restored_state = replacement.select_network(64501, tenant.read_credential()).get_state()
    return state != "ready", f"AS64501 is {state} at its own host, and {restored_state} at the host that it had left"


run_scenario(check_restore)
