# Input for "promtool test rules". In each test one instance has the fault, and no other may raise the alert.
rule_files: [../../../../../packaging/prometheus/alerts.yml]
evaluation_interval: 30s
tests:
  - name: HopproofDown
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="hopproof"}', values: 1 1 0x5}
      - {series: 'up{instance="b", job="hopproof"}', values: 1x7}
      - {series: 'up{instance="c", job="other"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofDown, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofDown
        exp_alerts:
          - exp_labels: {instance: a, job: hopproof, severity: critical}
            exp_annotations:
              summary: a does not respond
              description: Without a standby, its routers accept routes unverified and other members can prove its hops only from sealed answers.

  - name: HopproofLogStale
    interval: 1m
    input_series:
      - {series: 'hopproof_log_sync_age_seconds{instance="a"}', values: 1 1 20x5}
      - {series: 'hopproof_log_sync_age_seconds{instance="b"}', values: 5x7}
    alert_rule_test:
      - {eval_time: 2m, alertname: HopproofLogStale, exp_alerts: []}
      - eval_time: 2m30s
        alertname: HopproofLogStale
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: a cannot sync with the log
              description: Every verdict is Unknown (stale_log) from 25 s after the last sync. Check the log's replicas.

  - name: HopproofNetworkNotAnswering
    interval: 1m
    input_series:
      - {series: 'hopproof_networks{instance="a", state="moved"}', values: 0 0 1x5}
      - {series: 'hopproof_networks{instance="b", state="ready"}', values: 1x7}
    alert_rule_test:
      - {eval_time: 3m30s, alertname: HopproofNetworkNotAnswering, exp_alerts: []}
      - eval_time: 4m
        alertname: HopproofNetworkNotAnswering
        exp_alerts:
          - exp_labels: {instance: a, state: moved, severity: critical}
            exp_annotations:
              summary: A network on a is in state moved
              description: It answers no hop question. "hopproof status" gives the remedy.

  - name: HopproofBudgetNearLimit
    interval: 1m
    input_series:
      - {series: 'hopproof_budgets{instance="a", state="near_limit"}', values: 0 0 1x5}
      - {series: 'hopproof_budgets{instance="b", state="near_limit"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: HopproofBudgetNearLimit, exp_alerts: []}
      - eval_time: 2m
        alertname: HopproofBudgetNearLimit
        exp_alerts:
          - exp_labels: {instance: a, state: near_limit, severity: warning}
            exp_annotations:
              summary: A privacy budget on a is three quarters spent
              description: Run "hopproof budget show" to see which queriers spent it.

  - name: HopproofBudgetRefusing
    interval: 1m
    input_series:
      - {series: 'hopproof_budgets{instance="a", state="exhausted"}', values: 0 0 1x5}
      - {series: 'hopproof_budgets{instance="b", state="open"}', values: 1x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: HopproofBudgetRefusing, exp_alerts: []}
      - eval_time: 2m
        alertname: HopproofBudgetRefusing
        exp_alerts:
          - exp_labels: {instance: a, state: exhausted, severity: critical}
            exp_annotations:
              summary: A privacy budget on a is in state exhausted
              description: Questions without a token are refused. Run "hopproof budget show".

  - name: HopproofPossibleLeakUnproven
    interval: 1m
    input_series:
      - {series: 'hopproof_blocked_hops_total{instance="a"}', values: 0 0 1x20}
      - {series: 'hopproof_blocked_hops_total{instance="b"}', values: 3x22}
    alert_rule_test:
      - {eval_time: 1m, alertname: HopproofPossibleLeakUnproven, exp_alerts: []}
      - eval_time: 12m
        alertname: HopproofPossibleLeakUnproven
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Routes on a may leak, and another network's budget refuses the proof
              description: These routes are accepted. "hopproof status" names the networks whose operators to ask.
      - {eval_time: 20m, alertname: HopproofPossibleLeakUnproven, exp_alerts: []}

  - name: HopproofRouteLimit
    interval: 1m
    input_series:
      - {series: 'hopproof_watched_route_free_bytes{instance="a"}', values: 9 9 0x3}
      - {series: 'hopproof_watched_route_free_bytes{instance="b"}', values: 9x5}
      - {series: 'hopproof_unwatched_routes_total{instance="b"}', values: 0 0 0 4x2}
      - {series: 'hopproof_watched_route_free_bytes{instance="c"}', values: 9x5}
      - {series: 'hopproof_unwatched_routes_total{instance="c"}', values: 7x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: HopproofRouteLimit, exp_alerts: []}
      - eval_time: 4m
        alertname: HopproofRouteLimit
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: a has reached its limit of watched routes
              description: Further routes get no verdict, or their session is closed. Enlarge the heap, or watch fewer routes.
          - exp_labels: {instance: b, severity: critical}
            exp_annotations:
              summary: b has reached its limit of watched routes
              description: Further routes get no verdict, or their session is closed. Enlarge the heap, or watch fewer routes.

  - name: HopproofMissedDeadlines
    interval: 1m
    input_series:
      - {series: 'hopproof_verdict_reasons_total{instance="a", reason="timeout"}', values: 0+20x20}
      - {series: 'hopproof_verdict_reasons_total{instance="b", reason="timeout"}', values: 0+5x20}
      - {series: 'hopproof_verdicts_total{instance="a", verdict="valid"}', values: 0+10000x20}
      - {series: 'hopproof_verdicts_total{instance="b", verdict="valid"}', values: 0+10000x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: HopproofMissedDeadlines, exp_alerts: []}
      - eval_time: 12m
        alertname: HopproofMissedDeadlines
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Over 0.1% of the verdicts on a miss the deadline
              description: This node is overloaded, or the nodes that it asks are slow.

  - name: HopproofBadProofs
    interval: 1m
    input_series:
      - {series: 'hopproof_failed_questions_total{instance="a", reason="bad_proof"}', values: 0 0 1x5}
      - {series: 'hopproof_failed_questions_total{instance="b", reason="bad_proof"}', values: 3x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: HopproofBadProofs, exp_alerts: []}
      - eval_time: 2m
        alertname: HopproofBadProofs
        exp_alerts:
          - exp_labels: {instance: a, reason: bad_proof, severity: warning}
            exp_annotations:
              summary: a received answers that do not match their commitments
              description: Another member's node is faulty or dishonest. The affected verdicts are Unknown.

  - name: HopproofLeak
    interval: 1m
    input_series:
      - {series: 'hopproof_leak_incidents{instance="a"}', values: 0 0 1x5}
      - {series: 'hopproof_leak_incidents{instance="b"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: HopproofLeak, exp_alerts: []}
      - eval_time: 2m
        alertname: HopproofLeak
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: The routers of a receive leaked routes
              description: Run "hopproof routes --leaks" to see the routes and who leaked them.

  - name: HopproofWebhookFailing
    interval: 1m
    input_series:
      - {series: 'hopproof_webhook_failures_total{instance="a"}', values: 0 0 1x5}
      - {series: 'hopproof_webhook_failures_total{instance="b"}', values: 3x7}
    alert_rule_test:
      - {eval_time: 1m, alertname: HopproofWebhookFailing, exp_alerts: []}
      - eval_time: 2m
        alertname: HopproofWebhookFailing
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: a could not deliver a leak notification
              description: The node's log gives the cause. Run "hopproof routes --leaks" to see the current leaks.

  - name: HopproofRouterDown
    interval: 1m
    input_series:
      - {series: 'hopproof_router_sessions{instance="a", state="down"}', values: 0 0 1x5}
      - {series: 'hopproof_router_sessions{instance="b", state="established"}', values: 1x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofRouterDown, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofRouterDown
        exp_alerts:
          - exp_labels: {instance: a, state: down, severity: critical}
            exp_annotations:
              summary: A router has no session with a
              description: This node does not check its routes. "hopproof status" names the router.

  - name: HopproofEnforcementOverLimit
    interval: 1m
    input_series:
      - {series: 'hopproof_routers_over_limit{instance="a"}', values: 1x20}
      - {series: 'hopproof_routers_over_limit{instance="b"}', values: 0x20}
    alert_rule_test:
      - eval_time: 16m
        alertname: HopproofEnforcementOverLimit
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "A router of a keeps leaks, because too many prefixes have no other route"
              description: Run "hopproof enforcement routes". Then exempt the routes that are legitimate, or raise the limit.

  - name: HopproofLeakNotFiltered
    interval: 1m
    input_series:
      - {series: 'hopproof_unfiltered_leaks{instance="a"}', values: 1x5}
      - {series: 'hopproof_unfiltered_leaks{instance="b"}', values: 0 0 0 1 0 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: HopproofLeakNotFiltered
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "A router of a still accepts leaks that its import filter should deny"
              description: Run "hopproof enforcement routes". Check the router's RTR session, or the watcher that loads its filter.

  - name: HopproofRouteWronglyDenied
    interval: 1m
    input_series:
      - {series: 'hopproof_wrongly_denied_routes{instance="a"}', values: 1x5}
      - {series: 'hopproof_wrongly_denied_routes{instance="b"}', values: 0 0 0 1 0 0}
    alert_rule_test:
      - eval_time: 3m
        alertname: HopproofRouteWronglyDenied
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "The import filter of a router of a denies routes that it should accept"
              description: Run "hopproof status". Check the router's RTR session, or the watcher that loads its filter.

  - name: HopproofMalformedRoutes
    interval: 1m
    input_series:
      - {series: 'hopproof_malformed_routes{instance="a"}', values: 1x20}
      - {series: 'hopproof_malformed_routes{instance="b"}', values: 0x20}
    alert_rule_test:
      - eval_time: 16m
        alertname: HopproofMalformedRoutes
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "The routers of a have routes with a malformed path, such as an AS_SET"
              description: An import filter leaves them in use, so deny them in your own policy. Rejections remove them; run "hopproof enforcement routes", and exempt those that you need.

  - name: HopproofRoutesLackOwnToken
    interval: 1m
    input_series:
      - {series: 'hopproof_routes_without_own_token{instance="a"}', values: 1x20}
      - {series: 'hopproof_routes_without_own_token{instance="b"}', values: 0x20}
    alert_rule_test:
      - eval_time: 16m
        alertname: HopproofRoutesLackOwnToken
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: "Routes reach a without the network's own link token"
              description: Load "hopproof tokens export" on the router that "hopproof status" names, and check its import policy.

  - name: HopproofRouterClusterId
    interval: 1m
    input_series:
      - {series: 'hopproof_routers_with_cluster_id{instance="a"}', values: 1x20}
      - {series: 'hopproof_routers_with_cluster_id{instance="b"}', values: 0x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: HopproofRouterClusterId
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "A router of a has a cluster id that another router may share"
              description: That router would lose its routes for a prefix with a leak. Remove the id from the router that "hopproof status" names.

  - name: HopproofRouterPartlyEnforced
    interval: 1m
    input_series:
      - {series: 'hopproof_partly_enforced_routers{instance="a"}', values: 1x20}
      - {series: 'hopproof_partly_enforced_routers{instance="b"}', values: 0x20}
    alert_rule_test:
      - eval_time: 1m
        alertname: HopproofRouterPartlyEnforced
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: "A router of a keeps leaks because of its configuration"
              description: A rejection would cost it valid routes. Change the setting that "hopproof status" names.

  - name: HopproofRouterUnverified
    interval: 1m
    input_series:
      - {series: 'hopproof_unverified_router_sessions{instance="a"}', values: 1x16}
      - {series: 'hopproof_unverified_router_sessions{instance="b"}', values: 1 1 0x14}
    alert_rule_test:
      - {eval_time: 14m, alertname: HopproofRouterUnverified, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofRouterUnverified
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: A BMP session of a has carried no route that can be verified
              description: The node reports none of that router's leaks. "hopproof status" names the router and what it sends.

  - name: HopproofRouterFlapping
    interval: 1m
    input_series:
      - {series: 'hopproof_router_sessions_lost_total{instance="a"}', values: 0x15 1 2 3}
      - {series: 'hopproof_router_sessions_lost_total{instance="b"}', values: 0x15 1 1 1}
    alert_rule_test:
      - {eval_time: 16m, alertname: HopproofRouterFlapping, exp_alerts: []}
      - eval_time: 18m
        alertname: HopproofRouterFlapping
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: a keeps losing router sessions
              description: Leaks pass while a session is down. The node's log gives the cause of each loss.

  - name: HopproofLeakReported
    interval: 1m
    input_series:
      - {series: 'hopproof_leak_reports{instance="a"}', values: 0 0 2x5}
      - {series: 'hopproof_leak_reports{instance="b"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofLeakReported, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofLeakReported
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Other members report leaks that concern a network on a
              description: Its routes may be leaked, or its policy may omit a provider. "hopproof status" says what to do, and "hopproof budget block" mutes a sender.

  - name: HopproofCacheFailed
    interval: 1m
    input_series:
      - {series: 'hopproof_cache_failed{instance="a"}', values: 0 0 1x5}
      - {series: 'hopproof_cache_failed{instance="b"}', values: 0 0 0 1 0x3}
    alert_rule_test:
      - {eval_time: 3m30s, alertname: HopproofCacheFailed, exp_alerts: []}
      - eval_time: 4m
        alertname: HopproofCacheFailed
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: a cannot save its records
              description: It serves, but could not restore a change that a forced recovery of the log loses. Check the disk of its data directory.

  - name: HopproofRelayUnreachable
    interval: 1m
    input_series:
      - {series: 'hopproof_connected_relays{instance="a"}', values: 2 2 1x5}
      - {series: 'hopproof_connected_relays{instance="b"}', values: 1x7}
      - {series: 'hopproof_configured_relays{instance="a"}', values: 2x7}
      - {series: 'hopproof_configured_relays{instance="b"}', values: 1x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofRelayUnreachable, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofRelayUnreachable
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: a has lost a relay
              description: With no relay it can neither ask nor answer. "hopproof status" names the relay.

  - name: HopproofNoRelay
    interval: 1m
    input_series:
      - {series: 'hopproof_connected_relays{instance="a"}', values: 0x20}
      - {series: 'hopproof_connected_relays{instance="b"}', values: 1x20}
    alert_rule_test:
      - {eval_time: 30s, alertname: HopproofNoRelay, exp_alerts: []}
      - eval_time: 1m
        alertname: HopproofNoRelay
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: a is connected to no relay
              description: It can neither ask nor answer. Compare "relays" in its configuration with the federation's list.

  - name: HopproofAspaRefreshFailing
    interval: 1m
    input_series:
      - {series: 'hopproof_aspa_refresh_failed{instance="a"}', values: 1x20}
      - {series: 'hopproof_aspa_refresh_failed{instance="b"}', values: 1x5 0x15}
    alert_rule_test:
      - {eval_time: 30s, alertname: HopproofAspaRefreshFailing, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofAspaRefreshFailing
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: a cannot refresh its ASPA records
              description: The last ones stay in use until they are stale. "hopproof status" gives the cause.

  - name: HopproofAspaUnavailable
    interval: 1m
    input_series:
      - {series: 'hopproof_aspa_source{instance="a",state="stale"}', values: 1x20}
      - {series: 'hopproof_aspa_source{instance="b",state="stale"}', values: 0x20}
    alert_rule_test:
      - {eval_time: 30s, alertname: HopproofAspaUnavailable, exp_alerts: []}
      - eval_time: 5m
        alertname: HopproofAspaUnavailable
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: a has no current ASPA records
              description: Leaks that only public records prove are accepted. Check the RPKI validator.
