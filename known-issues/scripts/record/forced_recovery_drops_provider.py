"""After all steps of a forced recovery, an acknowledged provider must be provable again.

The log loses the listing of AS65000 and a member's change that names it as a provider. The running host restores its record
before the operator can repeat the listing. --control stops the host until the listing is repeated.
"""
import time

from record_lab import IS_CONTROL, SetupError, poll_until, print_progress, run_scenario


def check_recovery(federation):
    replica, = federation.start().replicas
    host, verifier = federation.start_networks(64500, 64501)
    replica.save_disk()
    federation.run_operator_command("list-asns", 65000)
    host.set_policy(providers=[65000])

    def is_provider_proven():
        return verifier.verify_path([65000, 64500])["verdict"] == "valid"

    if not poll_until(is_provider_proven, 30):
        raise SetupError("the provider is unproven before the recovery")
    print_progress("an unlisted ASN before:", verifier.ask_question(64500, 65001))
    replica.stop()
    if IS_CONTROL:
        host.stop()
    replica.restore_disk()
    federation.force_recovery(replica)
    replica.start()
    federation.wait_for_leader()
    time.sleep(10)
    federation.run_operator_command("list-asns", 65000)
    if IS_CONTROL:
        host.start()
    host.wait_for_state("ready")
    verifier.wait_for_state("ready")
    is_proven = poll_until(is_provider_proven, 45)
    print_progress("providers:", host.call_api("GET", "policy")["providers"], host.call_api("GET", "status")["warnings"])
    print_progress("an unlisted ASN afterwards:", verifier.ask_question(64500, 65001))
    result = verifier.verify_path([65000, 64500])
    return not is_proven, f"the provider's hop is {result['verdict']} ({result['reason']})"


run_scenario(check_recovery)
