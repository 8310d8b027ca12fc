"""`federation admit` of a revoked network with its present keys must work although a block of the history is damaged.

The federation has one replica. --control leaves history.log intact.
"""
from record_lab import IS_CONTROL, print_progress, run_scenario


def check_readmission(federation):
    replica, = federation.start().replicas
    host, = federation.start_networks(64500)
    federation.run_operator_command("revoke", 64500)
    if not IS_CONTROL:
        history_file = replica.directory / "data/history.log"
        content = bytearray(history_file.read_bytes())
        content[len(content) // 2] ^= 1
        history_file.write_bytes(content)
    request = host.directory / "admission.json"
    result = federation.run_operator_command("admit", request, check=False)
    if result.returncode:
        print_progress("with --allow-replaced-keys:",
                       federation.run_operator_command("admit", request, "--allow-replaced-keys", check=False).output)
    return result.returncode != 0, f"admit exited with {result.returncode}: {result.output}"


run_scenario(check_readmission)
