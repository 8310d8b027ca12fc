#!/usr/bin/env python3
"""An "as-set" aggregate that names an undefined route map must not crash bgpd.

HOPPROOF-AGGREGATE is undefined, as in release 0.3.0, when
"route-map HOPPROOF-AGGREGATE" is added to the aggregate. --control leaves the map defined. [--kind frr10|frr8]
"""
from aggregate_state import *

AGGREGATE = "10.1.0.0/16"


def check_routes(directory, is_control):
    router = Router(Lab(directory), get_option("--kind", "frr10")).start()
    speakers = router.connect_speakers()
    configure_aggregate(router, AGGREGATE, "as-set")
    speakers[CUSTOMER].announce_route("10.1.1.0/24", VALID_PATHS[CUSTOMER])
    require_condition(lambda: AGGREGATE in speakers[PROVIDER].received_paths, 40, "the aggregate")
    if not is_control:
        router.run_cli("configure", "no route-map HOPPROOF-AGGREGATE")
    configure_aggregate(router, AGGREGATE, "as-set route-map HOPPROOF-AGGREGATE")
    for index in range(2, 10):
        speakers[CUSTOMER].announce_route(f"10.1.{index}.0/24", [CUSTOMER])
        time.sleep(1)
    exit_status = router.daemons["bgpd"].poll()
    return exit_status is not None, f"bgpd's exit status: {exit_status}; the provider has the aggregate: {AGGREGATE in speakers[PROVIDER].received_paths}"


run_main(check_routes)
