# Input for "promtool test rules". In each test one instance has the fault, and no other may raise the alert.
rule_files: [../../../../../packaging/prometheus/federation-alerts.yml]
evaluation_interval: 30s
tests:
  - name: HopproofReplicaDown
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="hopproof-log"}', values: 1 1 0x5}
      - {series: 'up{instance="b", job="hopproof-log"}', values: 1x7}
      - {series: 'up{instance="c", job="other"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofReplicaDown, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofReplicaDown
        exp_alerts:
          - exp_labels: {instance: a, job: hopproof-log, severity: critical}
            exp_annotations:
              summary: Log replica a does not respond
              description: Without a majority of the replicas, every verdict becomes Unknown. Run "hopproof log status".

  - name: HopproofReplicaUnreachable
    interval: 1m
    input_series:
      - {series: 'hopproof_replica_unreachable_followers{instance="a"}', values: 0 0 1x5}
      - {series: 'hopproof_replica_unreachable_followers{instance="b"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofReplicaUnreachable, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofReplicaUnreachable
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: The log's leader a cannot reach 1 of its followers
              description: Without a majority of the replicas, every verdict becomes Unknown. Run "hopproof log status".

  - name: HopproofReplicaNotServing
    interval: 1m
    input_series:
      - {series: 'hopproof_replica_state{instance="a", state="recovering"}', values: 0 0 1 0x4}
      - {series: 'hopproof_replica_state{instance="a", state="electing"}', values: 0 0 0 1x4}
      - {series: 'hopproof_replica_state{instance="b", state="follower"}', values: 1x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofReplicaNotServing, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofReplicaNotServing
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations:
              summary: Log replica a is recovering or knows no leader
              description: Run "hopproof log status" to see what it waits for.

  - name: HopproofReplicaHistoryIncomplete
    interval: 1m
    input_series:
      - {series: 'hopproof_replica_height{instance="a"}', values: 10+10x20}
      - {series: 'hopproof_replica_height{instance="b"}', values: 10+10x20}
      - {series: 'hopproof_replica_history_height{instance="a"}', values: 5x20}
      - {series: 'hopproof_replica_history_height{instance="b"}', values: 9+10x20}
    alert_rule_test:
      - {eval_time: 14m, alertname: HopproofReplicaHistoryIncomplete, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofReplicaHistoryIncomplete
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Log replica a cannot complete its history file
              description: No reachable replica has the missing blocks, so an export fails. Restore history.log from a backup.

  - name: HopproofReplicaLacksCiphertexts
    interval: 1m
    input_series:
      - {series: 'hopproof_replica_lacks_ciphertexts{instance="a"}', values: 1x20}
      - {series: 'hopproof_replica_lacks_ciphertexts{instance="b"}', values: 1 1 0x18}
    alert_rule_test:
      - {eval_time: 9m, alertname: HopproofReplicaLacksCiphertexts, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofReplicaLacksCiphertexts
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Log replica a has lost a network's encrypted record
              description: No reachable replica has it, and no running host has written it again. Start every replica, or restore ciphertexts.db from a backup.

  - name: HopproofRelayDown
    interval: 1m
    input_series:
      - {series: 'up{instance="a", job="hopproof-relay"}', values: 1 1 0x5}
      - {series: 'up{instance="b", job="hopproof-relay"}', values: 1x7}
      - {series: 'up{instance="c", job="other"}', values: 0x7}
    alert_rule_test:
      - {eval_time: 2m30s, alertname: HopproofRelayDown, exp_alerts: []}
      - eval_time: 3m
        alertname: HopproofRelayDown
        exp_alerts:
          - exp_labels: {instance: a, job: hopproof-relay, severity: critical}
            exp_annotations:
              summary: Relay a does not respond
              description: Its hosts depend on their other relay. Start it, or run "hopproof federation remove-relay".

  - name: HopproofRelayBundlesAwaited
    interval: 1m
    input_series:
      - {series: 'hopproof_relay_awaited_bundles{instance="a"}', values: 1x20}
      - {series: 'hopproof_relay_awaited_bundles{instance="b"}', values: 0+0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: HopproofRelayBundlesAwaited, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofRelayBundlesAwaited
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Relay a lacks bundles
              description: Verifiers ask their provers instead. Check the links to other relays.

  - name: HopproofRelayBundlesUnsaved
    interval: 1m
    input_series:
      - {series: 'hopproof_relay_unsaved_bundles{instance="a"}', values: 1x20}
      - {series: 'hopproof_relay_unsaved_bundles{instance="b"}', values: 0+0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: HopproofRelayBundlesUnsaved, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofRelayBundlesUnsaved
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Relay a cannot save bundles
              description: A restart must fetch them again. Check the disk of bundle_directory.

  - name: HopproofRelayMemoryFull
    interval: 1m
    input_series:
      - {series: 'hopproof_relay_unstored_bundles{instance="a"}', values: 1x20}
      - {series: 'hopproof_relay_unstored_bundles{instance="b"}', values: 0+0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: HopproofRelayMemoryFull, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofRelayMemoryFull
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Relay a lacks the memory for all bundles
              description: Verifiers must ask those networks, which is slower. The relay's log names the limit to raise.

  - name: HopproofRelayBundlesRefused
    interval: 1m
    input_series:
      - {series: 'hopproof_relay_refused_bundles_total{instance="a"}', values: 0+1x20}
      - {series: 'hopproof_relay_refused_bundles_total{instance="b"}', values: 0+0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: HopproofRelayBundlesRefused, exp_alerts: []}
      - eval_time: 15m
        alertname: HopproofRelayBundlesRefused
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations:
              summary: Relay a refuses bundles
              description: A network exceeds its rate, or the memory for bundles is full.
