"""The recovery key of 'init' must restore an admitted network whose only host is lost before its first start.

--control starts the host once.
"""
import shutil

from record_lab import IS_CONTROL, run_scenario


def check_restore(federation):
    federation.start()
    host, = federation.start_networks(64500) if IS_CONTROL else federation.create_networks(64500)
    if IS_CONTROL:
        host.stop()
    replacement = host.create_replacement("replacement")
    shutil.copy(federation.file, replacement.directory)
    result = replacement.run_command("restore", "--input", host.take_recovery_key(), "--move", check=False)
    return result.returncode != 0, f"restore exited with {result.returncode}: {result.output}"


run_scenario(check_restore)
