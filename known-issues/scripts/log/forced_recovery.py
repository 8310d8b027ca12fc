"""Steps of a forced recovery. Importing this module also makes log_cluster.py importable."""
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "log"))
from log_cluster import describe_result, poll_until, print_step, run_command

READY_TIMEOUT_SECONDS = 45


def force_recovery(cluster, replica):
    result = run_command("log", "force-recovery", "--config", replica.config_file, "--key", cluster.key_file,
                         "--accept-data-loss", check=False)
    print_step(f"force-recovery, {describe_result(result)}")
    return result.returncode == 0


def start_until_ready(replicas):
    """Starts the replicas, and again each one that exits. Returns whether all became ready."""
    def check_ready():
        for replica in replicas:
            if not replica.is_running():
                replica.start()
        return all(replica.is_ready() for replica in replicas)
    return bool(poll_until(check_ready, READY_TIMEOUT_SECONDS))


def erase_disk(replica):
    shutil.rmtree(replica.data_directory)
    replica.data_directory.mkdir()


def flip_bit(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)
