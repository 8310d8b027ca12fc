"""A restore with --move must leave alone a network that has left the host since the backup.

A host of two networks is backed up with its recovery key. AS64501 then leaves it by 'standby add' and 'standby remove', and
'move' replaces the host's key. The host is lost, and the backup is restored with --move. --control takes the backup after the
departure.
"""
from record_lab import IS_CONTROL, poll_until, print_progress, run_scenario


def check_restore(federation):
    host, tenant = federation.start().start_shared_host(64500, 64501)
    host.take_recovery_key()
    host.run_command("recovery-key", "create")
    restore = None if IS_CONTROL else host.create_backup("shared.backup")
    new_home = host.add_standby("new-home", 64501).start().select_network(64501, tenant.read_credential())
    new_home.wait_for_state("ready")
    new_home.run_command("standby", "remove", "--address", host.address)
    tenant.wait_for_state("moved")
    restore = restore or host.create_backup("shared.backup")
    host.stop()
    host.run_command("move")
    replacement = host.create_replacement("replacement")
    print_progress("restore --move:", replacement.run_command(*restore, "--move").output)
    replacement.start().wait_for_state("ready")
    poll_until(lambda: new_home.get_state() != "ready", 30)
    state = new_home.get_state()
    return state != "ready", f"AS64501 is {state} at its own host"


run_scenario(check_restore)
