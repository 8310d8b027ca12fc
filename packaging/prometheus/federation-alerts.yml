# Alert rules for log replicas and relays, scraped under the job names "hopproof-log" and "hopproof-relay".
groups:
  - name: hopproof-federation
    rules:
      - alert: HopproofReplicaDown
        expr: up{job="hopproof-log"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Log replica {{ $labels.instance }} does not respond"
          description: Without a majority of the replicas, every verdict becomes Unknown. Run "hopproof log status".

      - alert: HopproofReplicaUnreachable
        expr: hopproof_replica_unreachable_followers > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The log's leader {{ $labels.instance }} cannot reach {{ $value }} of its followers"
          description: Without a majority of the replicas, every verdict becomes Unknown. Run "hopproof log status".

      - alert: HopproofReplicaNotServing
        expr: sum without (state) (hopproof_replica_state{state=~"recovering|electing"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Log replica {{ $labels.instance }} is recovering or knows no leader"
          description: Run "hopproof log status" to see what it waits for.

      - alert: HopproofReplicaHistoryIncomplete
        expr: hopproof_replica_history_height < hopproof_replica_height offset 5m
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Log replica {{ $labels.instance }} cannot complete its history file"
          description: No reachable replica has the missing blocks, so an export fails. Restore history.log from a backup.

      - alert: HopproofReplicaLacksCiphertexts
        expr: hopproof_replica_lacks_ciphertexts > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Log replica {{ $labels.instance }} has lost a network's encrypted record"
          description: No reachable replica has it, and no running host has written it again. Start every replica, or restore ciphertexts.db from a backup.

      - alert: HopproofRelayDown
        expr: up{job="hopproof-relay"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Relay {{ $labels.instance }} does not respond"
          description: Its hosts depend on their other relay. Start it, or run "hopproof federation remove-relay".

      - alert: HopproofRelayBundlesAwaited
        expr: hopproof_relay_awaited_bundles > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} lacks bundles"
          description: Verifiers ask their provers instead. Check the links to other relays.

      - alert: HopproofRelayBundlesUnsaved
        expr: hopproof_relay_unsaved_bundles > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} cannot save bundles"
          description: A restart must fetch them again. Check the disk of bundle_directory.

      - alert: HopproofRelayMemoryFull
        expr: hopproof_relay_unstored_bundles > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} lacks the memory for all bundles"
          description: Verifiers must ask those networks, which is slower. The relay's log names the limit to raise.

      - alert: HopproofRelayBundlesRefused
        expr: increase(hopproof_relay_refused_bundles_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Relay {{ $labels.instance }} refuses bundles"
          description: A network exceeds its rate, or the memory for bundles is full.
