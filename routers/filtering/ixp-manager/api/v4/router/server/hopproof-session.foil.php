<?php
// A filtered route stays in its client's table, so the node's table takes the accepted routes and the leaks from there.
$version = (int) $t->router->protocol;
?>
ipv<?= $version ?> table hopproof_routes;
<?php foreach ($t->ints as $int): ?>
<?php if ($int['autsys'] != $t->router->asn): $name = sprintf('%s_as%d', $int['fvliid'], $int['autsys']); ?>
protocol pipe hopproof_<?= $name ?> {
  table t_<?= $name ?>;
  peer table hopproof_routes;
  import none;
  export where proto = "pb_<?= $name ?>" && (defined(hopproof_denied) || bgp_large_community !~ [(routeserverasn, 1101, *)]);
}
<?php endif; ?>
<?php endforeach; ?>

protocol bgp hopproof from hopproof_node {
  neighbor HOPPROOF_NODE port 1790 as HOPPROOF_ASN;
  strict bind yes;
  ipv<?= $version ?> { table hopproof_routes; };
}
