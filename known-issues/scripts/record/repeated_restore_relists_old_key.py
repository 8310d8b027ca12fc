"""A repeated 'restore --move' must not give the network back to the replaced host.

The backup holds the recovery key. The old machine keeps running, as after a theft. The first run is killed after its write.
The repetition stalls for 20 s on its disk, which widens the interval between its two writes. --control kills nothing, and
repeats a complete run.
"""
import concurrent.futures

from record_lab import IS_CONTROL, create_kill_wrapper, poll_until, print_progress, run_scenario


def check_restore(federation):
    old_host, = federation.start().start_networks(64500)
    restore = (*old_host.create_backup("node.backup"), "--move")
    old_host.take_recovery_key()
    new_host = old_host.create_replacement("replacement")
    pending_file = new_host.directory / ".host.pem.pending"
    new_host.run_command(*restore, check=IS_CONTROL, wrapper=() if IS_CONTROL else create_kill_wrapper(1, pending_file))
    old_host.wait_for_state("moved", "access_denied")
    stall = ["strace", "-f", "-qq", "-o", "/dev/null", "-P", str(new_host.directory), "-e", "trace=fsync",
             "-e", "inject=fsync:delay_exit=20s:when=1"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        repetition = executor.submit(new_host.run_command, *restore, check=False, wrapper=stall)
        poll_until(lambda: old_host.get_state() == "ready" or repetition.done(), 120)
        state = old_host.get_state()
        status, _ = old_host.send_request("PATCH", "policy", {"customers": [64566]})
    print_progress("the repetition exited with", repetition.result().returncode)
    return state == "ready", f"during the repetition the replaced host was {state}, and its change of policy returned {status}"


run_scenario(check_restore)
