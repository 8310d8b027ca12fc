<?php
/*
 * Part of an IXP Manager skin that denies proven route leaks. Copy the directory "api" into your skin, and put
 * bird-rtr.conf and bird-hopproof.conf in /etc/bird. The node must list the route server's peering address in "routers".
 *
 * $t->clientTemplate is the stock template for clients, to which this adds the import table that a new check of their routes needs.
 */
$nodeAddress = $t->router->protocol == 6 ? '2001:db8:a::2' : '192.0.2.2';  // as in the node's "listen"

$template = preg_replace('/\bipv[46]\s*\{/', '$0 import table on;', $t->clientTemplate, -1, $count);
if ($count === 0) {
    throw new RuntimeException('hopproof: the template tb_rsclient has no ipv4 or ipv6 channel');
}
?>
define HOPPROOF_ASN = routeserverasn;
define HOPPROOF_ROUTER = routeserveraddress;
define HOPPROOF_ROUTER_PORT = 179;
define HOPPROOF_NODE = <?= $nodeAddress ?>;
include "/etc/bird/bird-rtr.conf";  # in BIRD 2: the file that "hopproof enforcement filters" writes
include "/etc/bird/bird-hopproof.conf";

<?= $template ?>
