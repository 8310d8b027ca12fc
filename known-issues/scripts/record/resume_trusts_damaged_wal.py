"""'log resume' must lose nothing unless a disk is an old copy or has dropped synced writes.

One of three replicas is down during three acknowledged changes of a member. After a power failure one of the
other two does not return, and the other has one flipped bit in the length of a record in the middle of raft.wal.
--control flips a bit of that record's checksum, for which 'log resume' refuses the disk.
"""
import json
import struct

from record_lab import IS_CONTROL, SetupError, poll_until, print_progress, run_command, run_scenario, wait_until


def check_resume(federation):
    damaged, lagging, absent = federation.start(replica_count=3).replicas
    host, = federation.start_networks(64500)
    lagging.stop()
    federation.wait_for_leader()
    host.set_policy(customers=[64510])
    wal_file = damaged.directory / "data/raft.wal"
    offset = wal_file.stat().st_size
    host.set_policy(customers=[64510, 64511])
    host.set_policy(customers=[64510, 64511, 64512])
    expected = host.call_api("GET", "policy")["customers"]
    for process in (host, damaged, absent):
        process.kill()
    host.erase_disk()
    federation.delete_markers()

    content = bytearray(wal_file.read_bytes())
    length, = struct.unpack_from(">I", content, offset)
    if offset + 8 + length >= len(content):
        raise SetupError("no record follows the damaged one")
    content[offset + (4 if IS_CONTROL else 1)] ^= 0x40
    wal_file.write_bytes(content)
    print_progress(f"flipped one bit of the record at {offset} of {len(content)} bytes")
    damaged.start()
    lagging.start()
    wait_until("two recovering replicas", lambda: federation.read_replica_states().count("recovering") >= 2)
    result = run_command("log", "resume", "--federation", federation.file, "--json", check=False)
    print_progress(f"log resume exited with {result.returncode}: {result.output}")
    if result.returncode:
        return False, "log resume refused the damaged disk"
    if not json.loads(result.stdout)["resumed"]:
        raise SetupError("the log had a leader")
    absent.start()
    host.start().wait_for_state("ready")
    poll_until(lambda: host.call_api("GET", "policy")["customers"] == expected, 15)
    customers = host.call_api("GET", "policy")["customers"]
    print_progress(federation.read_replica_states(), sorted(path.name for path in wal_file.parent.iterdir()))
    return customers != expected, f"acknowledged customers: {expected}; after log resume: {customers}"


run_scenario(check_resume)
