"""'restore --replace' moves an unreadable file aside, and restores the backup's.

Each file in turn is filled with zeros. --control deletes it instead.
"""
from record_lab import IS_CONTROL, print_progress, run_scenario


def check_restore(federation):
    host, = federation.start().start_networks(64500)
    restore = host.create_backup("node.backup")
    host.stop()
    failures = []
    for name in ("router.toml", "node.toml", "federation.toml", "admission.json"):
        file = host.directory / name
        content = file.read_bytes()
        file.unlink()
        if not IS_CONTROL:
            file.write_bytes(bytes(len(content)))
        result = host.run_command(*restore, "--replace", check=False)
        print_progress(f"{name}: restore exited with {result.returncode}: {result.output[:160]}")
        if not file.exists() or file.read_bytes() != content:
            failures.append(f"{name} (exit status {result.returncode})")
            file.write_bytes(content)
    return bool(failures), f"files that were not restored: {failures}"


run_scenario(check_restore)
