"""A command whose output cannot be written must exit with 1.

The outputs are redirected to files on a full tmpfs. --control leaves the tmpfs empty.
"""
import subprocess

from record_lab import IS_CONTROL, print_progress, run_command, run_scenario


def check_output(federation):
    host, = federation.start().start_networks(64500)
    host.set_policy(providers=[64510], customers=range(100000, 100100))
    mount_point = federation.directory / "disk"
    mount_point.mkdir()
    fill = "" if IS_CONTROL else "head -c 1M /dev/zero > filler 2>/dev/null;"
    script = f'mount -t tmpfs -o size=1M tmpfs "$0" && cd "$0" || exit 99; {fill} "$@" > output; s=$?; wc -c < output; exit $s'
    profile = "--profile", host.directory / "operator.toml"
    failures = []
    for arguments in (("tokens", "export", *profile), ("policy", "show", *profile),
                      ("policy", "show-stored", "--config", host.config), ("status", "--metrics-credential", *profile)):
        result = run_command(*arguments, check=False, wrapper=["unshare", "--mount", "sh", "-c", script, mount_point])
        if result.returncode == 99:
            raise subprocess.SubprocessError(result.output)
        name = " ".join(arguments[:2])
        print_progress(f"{name} exited with {result.returncode}; bytes written: {result.output}")
        if result.returncode == 0 and result.stdout.strip() == "0":
            failures.append(name)
    return bool(failures), f"commands that wrote nothing and exited with 0: {failures}"


run_scenario(check_output)
