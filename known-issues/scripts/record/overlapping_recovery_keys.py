"""The file that 'recovery-key create' reports must restore the network.

A first run stalls for 12 s on its disk, so the operator repeats the command. --control waits for the first run to end.
"""
import concurrent.futures
import shutil

from record_lab import IS_CONTROL, print_progress, run_scenario, wait_until


def check_key(federation):
    host, = federation.start().start_networks(64500)
    output_directory = federation.directory / "usb"
    output_directory.mkdir()
    key_file = output_directory / "recovery.key"
    command = "recovery-key", "create", "--output", key_file
    stall = ["strace", "-f", "-qq", "-o", "/dev/null", "-P", str(output_directory), "-e", "trace=fsync",
             "-e", "inject=fsync:delay_exit=12s:when=1"]
    with concurrent.futures.ThreadPoolExecutor() as executor:
        first = executor.submit(host.run_command, *command, check=False, wrapper=stall)
        wait_until("the pending key", (output_directory / ".recovery.key.pending").exists)
        if IS_CONTROL:
            first.result()
        second = host.run_command(*command, check=False)
    for result in (second, first.result()):
        print_progress("recovery-key create exited with", result.returncode, result.output[:150])
    print_progress("status warnings:", host.call_api("GET", "status")["warnings"])
    host.kill()
    replacement = host.create_replacement("replacement")
    shutil.copy(federation.file, replacement.directory)
    result = replacement.run_command("restore", "--input", key_file, "--move", check=False)
    return result.returncode != 0, f"restore with the only key file exited with {result.returncode}: {result.output[:90]}"


run_scenario(check_key)
