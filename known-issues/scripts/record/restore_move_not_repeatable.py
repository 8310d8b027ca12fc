"""An interrupted 'restore --move' must be repeatable.

The command is killed after its write to the log, before it renames the new host key. The recovery key is off the machine,
as the manual demands. --control does not interrupt the command.
"""
from record_lab import IS_CONTROL, SetupError, create_kill_wrapper, poll_until, print_progress, run_scenario


def check_restore(federation):
    old_host, = federation.start().start_networks(64500)
    old_host.take_recovery_key()
    restore = (*old_host.create_backup("node.backup"), "--move")
    new_host = old_host.create_replacement("replacement")
    pending_file = new_host.directory / ".host.pem.pending"
    if not IS_CONTROL:
        new_host.run_command(*restore, check=False, wrapper=create_kill_wrapper(1, pending_file))
        if not pending_file.exists():
            raise SetupError("the command was not interrupted")
        old_host.wait_for_state("moved", "access_denied")
        print_progress("restore --move was killed after its write; the old host is", old_host.get_state())
    results = [new_host.run_command(*restore, check=False) for _ in range(1 if IS_CONTROL else 2)]
    print_progress("restore --move:", [result.returncode for result in results], results[-1].output)
    old_host.stop()
    new_host.start()
    poll_until(lambda: new_host.get_state() == "ready", 20)
    state = new_host.get_state()
    return state != "ready", f"restore --move exited with {results[-1].returncode}, and the new host is {state}"


run_scenario(check_restore)
