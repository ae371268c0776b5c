# Alerts for the failures in docs/operators/operating.md, "When things fail". Each `runbook` quotes the start of its rows there.
# rules.test.yml tests them: promtool test rules rules.test.yml

groups:
  - name: contrail-processes
    rules:
      # A host that dies reports nothing, so a process that was seen within a day counts as not ready.
      - record: name_role:contrail_process_ready:seen
        expr: max by (name, role) (contrail_process_ready) or 0 * max by (name, role) (max_over_time(contrail_process_ready[1d]))

      - alert: ContrailProcessDown
        expr: name_role:contrail_process_ready:seen{role!="node"} == 0 unless on (name) contrail_process_slow == 1
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.name }} is not ready."
          runbook: a gateway dies; a storage host dies; it returns on an empty or damaged disk; an etcd member or monitor dies

      # A daemon with a slow disk is tried again now and then, so it is not slow in every sample.
      - alert: ContrailStorageHostSlow
        expr: max by (name) (avg_over_time(contrail_process_slow[5m])) > 0.5
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.name }} is far slower than its peers, and the store does without it."
          runbook: a storage host is slower than its peers; a storage host is cut off

      - alert: ContrailStorageHostsDown
        expr: count(name_role:contrail_process_ready:seen{role="storage"} == 0) >= 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} storage hosts are down. From three on, uploads may be refused and reads may wait."
          runbook: two storage hosts die; three or more die

      - alert: ContrailDataInDanger
        expr: max by (role) (contrail_process_alarm) == 1
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Stored data is damaged or out of reach. `contrail cluster status` on the hosts with the role {{ $labels.role }} says what it needs."
          runbook: objects are unfound; a storage disk has bad sectors

      - alert: ContrailQuorumLost
        expr: avg by (role) (name_role:contrail_process_ready:seen{role=~"etcd|monitor"}) <= 0.5
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Half or more of the processes with the role {{ $labels.role }} are not ready."
          runbook: most etcd members are down; most monitors are down; all hosts lose power

      - alert: ContrailRejoinGuardWaiting
        expr: contrail_process_waiting{role=~"etcd|monitor"} == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.name }} waits for other members. `contrail cluster status` says for which."
          runbook: it returns, on any disk; most etcd members are down; most monitors are down

  - name: contrail-etcd
    rules:
      - alert: ContrailEtcdMemberDown
        expr: up{job="contrail-etcd"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The etcd member at {{ $labels.instance }} does not answer."
          runbook: an etcd member or monitor dies

      - alert: ContrailEtcdHasNoLeader
        expr: etcd_server_has_leader{job="contrail-etcd"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The etcd member at {{ $labels.instance }} has no leader."
          runbook: the network splits; most etcd members are down

      - alert: ContrailEtcdNearlyFull
        expr: max(etcd_mvcc_db_total_size_in_bytes{job="contrail-etcd"} / etcd_server_quota_backend_bytes{job="contrail-etcd"}) >= 0.8
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "etcd is at {{ $value | humanizePercentage }} of its quota."
          runbook: etcd is full

      - alert: ContrailEtcdFull
        expr: max(contrail_etcd_full) == 1
        labels: { severity: critical }
        annotations:
          summary: etcd refuses all writes.
          runbook: etcd is full

      # A node may meet the damage before its first scrape, so this cannot wait for an increase.
      - alert: ContrailEtcdDamaged
        expr: contrail_etcd_damaged_reads_total > 0 unless contrail_etcd_damaged_reads_total == contrail_etcd_damaged_reads_total offset 1h
        labels: { severity: critical }
        annotations:
          summary: "A member of etcd has a damaged value. The log of the node at {{ $labels.instance }} names it."
          runbook: a member of etcd has a damaged value

  - name: contrail-nodes
    rules:
      - alert: ContrailNodeDown
        expr: up{job="contrail-node"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node at {{ $labels.instance }} is down, or cannot reach etcd."
          runbook: a node dies; the network splits

      - alert: ContrailNoNodes
        expr: absent(up{job="contrail-node"} == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No node answers.
          runbook: all hosts lose power

      - alert: ContrailNodeDegraded
        expr: avg_over_time(contrail_degraded[5m]) > 0.5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The node at {{ $labels.instance }} has had {{ $labels.condition }} for most of five minutes."
          runbook: a node logs that its `health has changed`; a node is slower than its peers; the network splits

      - alert: ContrailNodeRestarting
        expr: resets(process_cpu_seconds_total{job="contrail-node"}[30m]) >= 2
        labels: { severity: warning }
        annotations:
          summary: "The node at {{ $labels.instance }} has started again {{ $value }} times in half an hour."
          runbook: a node stops making progress

  - name: contrail-store
    rules:
      - alert: ContrailGatewaysFailing
        expr: sum(rate(contrail_gateway_failovers_total[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: Requests to the store keep failing at one gateway, or being overtaken by another.
          runbook: a gateway dies

      - alert: ContrailStoreNearlyFull
        expr: max(contrail_store_used_ratio) >= 0.7
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The store is at {{ $value | humanizePercentage }}."
          runbook: the store is full

      - alert: ContrailStoreFull
        expr: max(contrail_store_full) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: The store refuses all uploads.
          runbook: the store is full

  - name: contrail-queries
    rules:
      - alert: ContrailQueriesRefused
        expr: sum(rate(contrail_queries_refused_total[10m])) > 0.25 * sum(rate(contrail_queries_accepted_total[10m]))
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: More than a fifth of all submissions are refused as busy.
          runbook: queries are refused as `busy`

      - alert: ContrailFollowerBehind
        expr: max(contrail_followers_longest_lag_seconds) > 120
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: The graph of a live run is more than two minutes behind.
          runbook: a live run's graph falls behind

      - alert: ContrailFollowerStopped
        expr: max(contrail_followers_stopped) > max(contrail_followers_stopped offset 1h)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: A live run is no longer linked as it arrives.
          runbook: a live run's graph falls behind

      - alert: ContrailWatchBehind
        expr: max(contrail_watches_behind) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: A watch for leaks is more than a minute behind.
          runbook: a watch falls behind

      - alert: ContrailQueriesFailed
        expr: sum by (code) (increase(contrail_queries_failed_total[15m])) > 0
        labels: { severity: warning }
        annotations:
          summary: "A query failed with {{ $labels.code }}."
          runbook: a query fails with
