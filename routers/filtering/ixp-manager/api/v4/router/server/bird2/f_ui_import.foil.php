<?php // Both sets of templates insert this file first in each client's import filter. ?>
    hopproof_prepare_import(HOPPROOF_ROUTE_SERVER_CLIENT);
    hopproof_set_neighbor(<?= (int) $t->int['autsys'] ?>);
    # No route with the function 1101 reaches the master table, and looking glasses show it as filtered.
    if defined(hopproof_denied) then bgp_large_community.add((routeserverasn, 1101, 7908));
<?php require base_path('resources/views/api/v4/router/server/bird2/f_ui_import.foil.php');
