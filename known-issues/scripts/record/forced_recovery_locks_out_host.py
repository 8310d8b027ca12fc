"""After a forced recovery, a host whose addition the log has lost is restored with the recovery key.

The only host replaces its key with 'move' and then changes a provider. The chosen replica's raft.wal is damaged from before
the move, and its history is complete, as in step 1 of "Force a recovery". --control changes a customer instead.
"""
from record_lab import IS_CONTROL, poll_until, print_progress, run_scenario


def check_recovery(federation):
    replica, = federation.start().replicas
    host, = federation.start_networks(64500)
    host.set_policy(providers=[64510])
    host.stop()
    wal_file = replica.directory / "data/raft.wal"
    offset = wal_file.stat().st_size
    host.run_command("move")
    host.start().wait_for_state("ready")
    policy = {"providers": [64510], "customers": [64511]} if IS_CONTROL else {"providers": [64510, 64511]}
    host.set_policy(**policy)
    host.stop()
    replica.stop()
    content = bytearray(wal_file.read_bytes())
    content[offset + 10] ^= 1
    wal_file.write_bytes(content)
    print_progress(federation.force_recovery(replica).output[:60])
    replica.start()
    federation.wait_for_leader()

    host.start().wait_for_state("moved", "access_denied")
    print_progress("policy set:", host.send_request("PUT", "policy?force=true", {"peers": [], "customers": [], **policy}))
    host.stop()
    restore = "restore", "--input", host.directory / "recovery.key"
    for arguments in (restore, (*restore, "--move"), ("move",)):
        result = host.run_command(*arguments, check=False)
        print_progress(arguments[0], "exited with", result.returncode, result.output)
        if result.returncode == 0:
            break
    host.start()
    states = "ready", "conflict", "commitment_lost"
    poll_until(lambda: host.get_state() in states, 20)
    if host.get_state() == "conflict":
        host.run_client("conflict", "resolve", "--keep", "host")
        host.wait_for_state("ready")
    state = host.get_state()
    return state not in states, f"the host with the later record is {state}; the last remedy exited with {result.returncode}"


run_scenario(check_recovery)
