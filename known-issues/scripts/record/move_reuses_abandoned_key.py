"""'move' must list a new host key, which no earlier copy of the host has.

A first 'move' is killed before its write, and the node goes on with its key. Its disk is copied. A later 'move' rotates the
host key, and the copy then runs 'move' without a recovery key. --control omits the first 'move'.
"""
import shutil

from record_lab import IS_CONTROL, Host, SetupError, poll_until, print_progress, run_scenario


def check_move(federation):
    host, = federation.start().start_networks(64500)
    host.take_recovery_key()
    host.stop()
    if not IS_CONTROL:
        # The first fsync of the directory follows the pending key, and precedes the write.
        host.run_command("move", check=False, wrapper=[
            "strace", "-f", "-qq", "-o", "/dev/null", "-P", str(host.directory), "-e", "trace=fsync",
            "-e", "inject=fsync:signal=KILL:when=1"])
        if not (host.directory / ".host.pem.pending").exists():
            raise SetupError("the first move left no pending key")
    host.start().wait_for_state("ready")
    host.stop()
    copy = Host(federation, "copy", host.asn)
    shutil.copytree(host.directory, copy.directory, ignore=shutil.ignore_patterns("*.sock"))

    print_progress("move at the host:", host.run_command("move").output[:100])
    host.start().wait_for_state("ready")
    host.set_policy(customers=[64520])
    result = copy.run_command("move", check=False)
    print_progress("move at the copy:", result.output[:140])
    if result.returncode:
        return False, "the copy cannot change the record"
    copy.run_command("move")
    poll_until(lambda: host.get_state() != "ready", 30)
    return True, f"the copy from before the move has taken the network; the host is {host.get_state()}"


run_scenario(check_move)
