<?php // Both sets of templates insert this file first in each client's import filter. ?>
    hopproof_prepare_import(HOPPROOF_ROUTE_SERVER_CLIENT);
    # Unlike hopproof_set_neighbor, this leaves a wrong first AS to IXP Manager's check, which looking glasses show.
    bgp_large_community.add((HOPPROOF_ASN, 9235, <?= (int) $t->int['autsys'] ?>));
    # No route with the function 1101 reaches the master table, and looking glasses show it as filtered.
    if defined(hopproof_denied) then bgp_large_community.add((routeserverasn, 1101, 7908));
<?php require base_path('resources/views/api/v4/router/server/bird2/f_ui_import.foil.php');
