# Alert rules for hopproof nodes, scraped under the job name "hopproof".
groups:
  - name: hopproof
    rules:
      - alert: HopproofDown
        expr: up{job="hopproof"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not respond"
          description: Without a standby, its routers accept routes unverified and other members can prove its hops only from sealed answers.

      - alert: HopproofLogStale
        expr: hopproof_log_sync_age_seconds > 15
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot sync with the log"
          description: Every verdict is Unknown (stale_log) from 25 s after the last sync. Check the log's replicas.

      - alert: HopproofNetworkNotAnswering
        expr: hopproof_networks{state!="ready"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A network on {{ $labels.instance }} is in state {{ $labels.state }}"
          description: It answers no hop question. "hopproof status" gives the remedy.

      - alert: HopproofBudgetNearLimit
        expr: hopproof_budgets{state="near_limit"} > 0
        labels: {severity: warning}
        annotations:
          summary: "A privacy budget on {{ $labels.instance }} is three quarters spent"
          description: Run "hopproof budget show" to see which queriers spent it.

      - alert: HopproofBudgetRefusing
        expr: hopproof_budgets{state!~"open|near_limit|tokens_only"} > 0
        labels: {severity: critical}
        annotations:
          summary: "A privacy budget on {{ $labels.instance }} is in state {{ $labels.state }}"
          description: Questions without a token are refused. Run "hopproof budget show".

      - alert: HopproofPossibleLeakUnproven
        expr: increase(hopproof_blocked_hops_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "Routes on {{ $labels.instance }} may leak, and another network's budget refuses the proof"
          description: These routes are accepted. "hopproof status" names the networks whose operators to ask.

      - alert: HopproofRouteLimit
        expr: >-
          hopproof_watched_route_free_bytes == 0 or increase(hopproof_unwatched_routes_total[10m]) > 0
          or increase(hopproof_router_memory_resets_total[10m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has reached its limit of watched routes"
          description: Further routes get no verdict, or their session is closed. Enlarge the heap, or watch fewer routes.

      - alert: HopproofMissedDeadlines
        expr: >-
          sum without (reason) (rate(hopproof_verdict_reasons_total{reason=~"timeout|overloaded"}[5m]))
          > 0.001 * sum without (verdict) (rate(hopproof_verdicts_total[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 0.1% of the verdicts on {{ $labels.instance }} miss the deadline"
          description: This node is overloaded, or the nodes that it asks are slow.

      - alert: HopproofBadProofs
        expr: increase(hopproof_failed_questions_total{reason="bad_proof"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} received answers that do not match their commitments"
          description: Another member's node is faulty or dishonest. The affected verdicts are Unknown.

      - alert: HopproofLeak
        expr: hopproof_leak_incidents > 0
        labels: {severity: warning}
        annotations:
          summary: "The routers of {{ $labels.instance }} receive leaked routes"
          description: Run "hopproof routes --leaks" to see the routes and who leaked them.

      - alert: HopproofWebhookFailing
        expr: increase(hopproof_webhook_failures_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not deliver a leak notification"
          description: The node's log gives the cause. Run "hopproof routes --leaks" to see the current leaks.

      - alert: HopproofRouterDown
        expr: hopproof_router_sessions{state="down"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A router has no session with {{ $labels.instance }}"
          description: This node does not check its routes. "hopproof status" names the router.

      - alert: HopproofEnforcementOverLimit
        expr: hopproof_routers_over_limit > 0
        labels: {severity: critical}
        annotations:
          summary: "A router of {{ $labels.instance }} keeps leaks, because too many prefixes have no other route"
          description: Run "hopproof enforcement routes". Then exempt the routes that are legitimate, or raise the limit.

      - alert: HopproofLeakNotFiltered
        expr: hopproof_unfiltered_leaks > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A router of {{ $labels.instance }} still accepts leaks that its import filter should deny"
          description: Run "hopproof enforcement routes". Check the router's RTR session, or the watcher that loads its filter.

      - alert: HopproofRouteWronglyDenied
        expr: hopproof_wrongly_denied_routes > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The import filter of a router of {{ $labels.instance }} denies routes that it should accept"
          description: Run "hopproof status". Check the router's RTR session, or the watcher that loads its filter.

      - alert: HopproofMalformedRoutes
        expr: hopproof_malformed_routes > 0
        labels: {severity: warning}
        annotations:
          summary: "The routers of {{ $labels.instance }} have routes with a malformed path, such as an AS_SET"
          description: An import filter leaves them in use, so deny them in your own policy. Rejections remove them; run "hopproof enforcement routes", and exempt those that you need.

      - alert: HopproofRoutesLackOwnToken
        expr: hopproof_routes_without_own_token > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Routes reach {{ $labels.instance }} without the network's own link token"
          description: Load "hopproof tokens export" on the router that "hopproof status" names, and check its import policy.

      - alert: HopproofRouterClusterId
        expr: hopproof_routers_with_cluster_id > 0
        labels: {severity: critical}
        annotations:
          summary: "A router of {{ $labels.instance }} has a cluster id that another router may share"
          description: That router would lose its routes for a prefix with a leak. Remove the id from the router that "hopproof status" names.

      - alert: HopproofRouterPartlyEnforced
        expr: hopproof_partly_enforced_routers > 0
        labels: {severity: critical}
        annotations:
          summary: "A router of {{ $labels.instance }} keeps leaks because of its configuration"
          description: A rejection would cost it valid routes. Change the setting that "hopproof status" names.

      - alert: HopproofRouterFlapping
        expr: increase(hopproof_router_sessions_lost_total[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps losing router sessions"
          description: Leaks pass while a session is down. The node's log gives the cause of each loss.

      - alert: HopproofRouterUnverified
        expr: hopproof_unverified_router_sessions > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A BMP session of {{ $labels.instance }} has carried no route that can be verified"
          description: The node reports none of that router's leaks. "hopproof status" names the router and what it sends.

      - alert: HopproofLeakReported
        expr: hopproof_leak_reports > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Other members report leaks that concern a network on {{ $labels.instance }}"
          description: Its routes may be leaked, or its policy may omit a provider. "hopproof status" says what to do, and "hopproof budget block" mutes a sender.

      - alert: HopproofCacheFailed
        expr: hopproof_cache_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot save its records"
          description: It serves, but could not restore a change that a forced recovery of the log loses. Check the disk of its data directory.

      - alert: HopproofRelayUnreachable
        expr: hopproof_connected_relays < hopproof_configured_relays
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost a relay"
          description: With no relay it can neither ask nor answer. "hopproof status" names the relay.

      - alert: HopproofNoRelay
        expr: hopproof_connected_relays == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is connected to no relay"
          description: It can neither ask nor answer. Compare "relays" in its configuration with the federation's list.

      - alert: HopproofAspaRefreshFailing
        expr: hopproof_aspa_refresh_failed == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot refresh its ASPA records"
          description: The last ones stay in use until they are stale. "hopproof status" gives the cause.

      - alert: HopproofAspaUnavailable
        expr: sum without (state) (hopproof_aspa_source{state=~"stale|missing"}) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no current ASPA records"
          description: Leaks that only public records prove are accepted. Check the RPKI validator.
