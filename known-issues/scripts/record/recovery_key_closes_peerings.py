"""A restore from the recovery key changes nothing for other networks.

Two peers set open_peerings in [budget]. One loses its host, and follows the manual's steps. --control sets it with the API.
"""
import shutil
import tomllib

from record_lab import IS_CONTROL, SetupError, poll_until, print_progress, run_scenario


def check_restore(federation):
    federation.start()
    host, peer, verifier = federation.start_networks(64500, 64501, 64502)
    for node, neighbor in ((host, peer), (peer, host)):
        node.set_policy(peers=[neighbor.asn])
        if IS_CONTROL:
            node.run_client("budget", "set", "--open-peerings", "true")
        else:
            node.stop()
            node.config.write_text(node.config.read_text().replace("open_peerings = false", "open_peerings = true"))
            node.start().wait_for_state("ready")

    def get_verdict():
        result = verifier.verify_path([64501, 64500])
        return result["verdict"], result["reason"]

    if not poll_until(lambda: get_verdict()[0] == "valid", 40):
        raise SetupError(f"the peering is {get_verdict()} before the restore")
    host.kill()
    replacement = host.create_replacement("replacement")
    shutil.copy(federation.file, replacement.directory)
    print_progress(replacement.run_command("restore", "--input", host.take_recovery_key(), "--move").output)
    for access in ("operator", "router"):
        replacement.run_command("rotate", "credential", access)
    replacement.http_address = tomllib.loads(replacement.config.read_text())["http"]["listen"]
    replacement.configure().start().wait_for_state("ready")
    verifier.stop()
    verifier.erase_disk()
    verifier.start().wait_for_health()
    poll_until(lambda: get_verdict()[0] == "valid", 35)
    print_progress("warnings:", replacement.call_api("GET", "status")["warnings"])
    verdict = get_verdict()
    return verdict[0] != "valid", f"the peering was valid, and after the restore is {verdict}"


run_scenario(check_restore)
