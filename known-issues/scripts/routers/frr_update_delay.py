#!/usr/bin/env python3
"""With FRR's "update-delay", a restarted router must not wait for a node that is down.

--control removes the node's session from the router. [--kind frr8|frr10] [--node-up]
--establish-wait lets FRR wait only 10 s for sessions to come up.
"""
from routerlab import *

PREFIX, MAX_DELAY_SECONDS = "10.1.0.0/24", 60


def check_routes(directory, is_control):
    lab = Lab(directory)
    router = Router(lab, get_option("--kind", "frr8"))
    lab.export_tokens("frr")
    if "--node-up" not in sys.argv:
        lab.run_lab("kill", lab.host_names[0])

    establish_wait = " 10" if "--establish-wait" in sys.argv else ""

    def edit_config(text):
        text = text.replace(" no bgp cluster-id\n", f" no bgp cluster-id\n update-delay {MAX_DELAY_SECONDS}{establish_wait}\n")
        return re.sub(rf"(?m)^ neighbor {NODE_ADDRESS} .*\n", "", text) if is_control else text

    router.start(edit_config=edit_config)
    speakers = router.connect_speakers()
    start_time = time.monotonic()
    speakers[PROVIDER].announce_route(PREFIX, VALID_PATHS[PROVIDER])
    require_condition(lambda: PREFIX in router.read_kernel_routes() and PREFIX in speakers[CUSTOMER].received_paths, 2 * MAX_DELAY_SECONDS, "the route")
    delay_seconds = time.monotonic() - start_time
    return delay_seconds > MAX_DELAY_SECONDS / 2, f"the valid route was installed and announced {delay_seconds:.0f} s after all eBGP sessions were up"


run_main(check_routes)
