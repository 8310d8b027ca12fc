"""After a forced recovery, a backup's later record must be restored, or its loss reported.

The log loses a change, and the host its data directory. The node starts by itself, and fetches the earlier record. The operator
stops it, and restores the backup with --replace. --control restores before that start.
"""
from record_lab import IS_CONTROL, poll_until, print_progress, run_scenario


def check_restore(federation):
    replica, = federation.start().replicas
    host, = federation.start_networks(64500)
    host.set_policy(customers=[64510])
    replica.save_disk()
    host.set_policy(customers=[64510, 64511])
    restore = host.create_backup("node.backup")
    host.stop()
    host.erase_disk()
    replica.stop()
    replica.restore_disk()
    federation.force_recovery(replica)
    replica.start()
    federation.wait_for_leader()
    if not IS_CONTROL:
        host.start().wait_for_state("ready").stop()
    print_progress("restore --replace:", host.run_command(*restore, "--replace").output)
    host.start().wait_for_state("ready", "conflict")
    if host.get_state() == "conflict":
        return False, "the host reports a conflict"
    poll_until(lambda: 64511 in host.call_api("GET", "policy")["customers"], 10)
    customers = host.call_api("GET", "policy")["customers"]
    return 64511 not in customers, f"the backup has the customers [64510, 64511], and the restored host {customers}"


run_scenario(check_restore)
