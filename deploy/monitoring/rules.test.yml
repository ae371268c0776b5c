# Each alert must stay silent through what the cluster shrugs off, and then fire. Samples are a minute apart.

rule_files: [rules.yml]

tests:
  - name: a gateway that stays down, but not a restart or a node
    interval: 1m
    input_series:
      - { series: 'contrail_process_ready{name="gateway-0",role="gateway"}', values: 1x4 0x20 }
      - { series: 'contrail_process_ready{name="gateway-1",role="gateway"}', values: 1x4 0 1x20 }
      - { series: 'contrail_process_ready{name="node-0",role="node"}', values: 0x25 }
    alert_rule_test:
      - { alertname: ContrailProcessDown, eval_time: 6m, exp_alerts: [] }
      - alertname: ContrailProcessDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: { name: gateway-0, role: gateway, severity: warning }
            exp_annotations:
              summary: gateway-0 is not ready.
              runbook: a gateway dies; a storage host dies; it returns on an empty or damaged disk; an etcd member or monitor dies

  - name: a storage host that vanishes, and then a second
    interval: 1m
    input_series:
      - { series: 'contrail_process_ready{name="storage-0",role="storage"}', values: 1x4 stale }
      - { series: 'contrail_process_ready{name="storage-1",role="storage"}', values: 1x14 0x10 }
      - { series: 'contrail_process_ready{name="storage-2",role="storage"}', values: 1x25 }
    alert_rule_test:
      - alertname: ContrailProcessDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: { name: storage-0, role: storage, severity: warning }
            exp_annotations:
              summary: storage-0 is not ready.
              runbook: a gateway dies; a storage host dies; it returns on an empty or damaged disk; an etcd member or monitor dies
      - { alertname: ContrailStorageHostsDown, eval_time: 14m, exp_alerts: [] }
      - alertname: ContrailStorageHostsDown
        eval_time: 17m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: 2 storage hosts are down. From three on, uploads may be refused and reads may wait.
              runbook: two storage hosts die; three or more die

  - name: a storage host that is slow for a moment, and then for good
    interval: 1m
    input_series:
      - { series: 'contrail_process_ready{name="storage-0",role="storage"}', values: 1x5 0 1x9 0x10 }
      - { series: 'contrail_process_slow{name="storage-0",role="storage"}', values: 0x5 1 0x9 1x10 }
    alert_rule_test:
      - { alertname: ContrailStorageHostSlow, eval_time: 8m, exp_alerts: [] }
      - { alertname: ContrailProcessDown, eval_time: 22m, exp_alerts: [] }
      - alertname: ContrailStorageHostSlow
        eval_time: 22m
        exp_alerts:
          - exp_labels: { name: storage-0, severity: warning }
            exp_annotations:
              summary: storage-0 is far slower than its peers, and the store does without it.
              runbook: a storage host is slower than its peers; a storage host is cut off

  - name: objects that stay unfound, while the lead passes to another monitor
    interval: 1m
    input_series:
      - { series: 'contrail_process_alarm{name="monitor-0",role="monitor"}', values: 0x4 1x1 0x10 }
      - { series: 'contrail_process_alarm{name="monitor-1",role="monitor"}', values: 0x6 1x10 }
    alert_rule_test:
      - { alertname: ContrailDataInDanger, eval_time: 6m, exp_alerts: [] }
      - alertname: ContrailDataInDanger
        eval_time: 8m
        exp_alerts:
          - exp_labels: { role: monitor, severity: critical }
            exp_annotations:
              summary: Stored data is damaged or out of reach. `contrail cluster status` on the hosts with the role monitor says what it needs.
              runbook: objects are unfound; a storage disk has bad sectors

  - name: one monitor of three, and then two
    interval: 1m
    input_series:
      - { series: 'contrail_process_ready{name="monitor-0",role="monitor"}', values: 0x20 }
      - { series: 'contrail_process_ready{name="monitor-1",role="monitor"}', values: 1x9 0x10 }
      - { series: 'contrail_process_ready{name="monitor-2",role="monitor"}', values: 1x20 }
    alert_rule_test:
      - { alertname: ContrailQuorumLost, eval_time: 9m, exp_alerts: [] }
      - alertname: ContrailQuorumLost
        eval_time: 12m
        exp_alerts:
          - exp_labels: { role: monitor, severity: critical }
            exp_annotations:
              summary: Half or more of the processes with the role monitor are not ready.
              runbook: most etcd members are down; most monitors are down; all hosts lose power

  - name: a member that the guard holds back
    interval: 1m
    input_series:
      - { series: 'contrail_process_waiting{name="etcd-0",role="etcd"}', values: 1x20 }
      - { series: 'contrail_process_waiting{name="etcd-1",role="etcd"}', values: 1x2 0x20 }
      - { series: 'contrail_process_waiting{name="gateway-0",role="gateway"}', values: 1x20 }
    alert_rule_test:
      - { alertname: ContrailRejoinGuardWaiting, eval_time: 4m, exp_alerts: [] }
      - alertname: ContrailRejoinGuardWaiting
        eval_time: 6m
        exp_alerts:
          - exp_labels: { name: etcd-0, role: etcd, severity: critical }
            exp_annotations:
              summary: etcd-0 waits for other members. `contrail cluster status` says for which.
              runbook: it returns, on any disk; most etcd members are down; most monitors are down

  - name: an etcd member that is cut off, and then dies
    interval: 1m
    input_series:
      - { series: 'etcd_server_has_leader{job="contrail-etcd",instance="a"}', values: 1x2 0 1x2 0x4 stale }
      - { series: 'up{job="contrail-etcd",instance="a"}', values: 1x11 0x10 }
    alert_rule_test:
      - { alertname: ContrailEtcdHasNoLeader, eval_time: 4m, exp_alerts: [] }
      - alertname: ContrailEtcdHasNoLeader
        eval_time: 9m
        exp_alerts:
          - exp_labels: { job: contrail-etcd, instance: a, severity: critical }
            exp_annotations:
              summary: The etcd member at a has no leader.
              runbook: the network splits; most etcd members are down
      - { alertname: ContrailEtcdMemberDown, eval_time: 11m, exp_alerts: [] }
      - alertname: ContrailEtcdMemberDown
        eval_time: 15m
        exp_alerts:
          - exp_labels: { job: contrail-etcd, instance: a, severity: warning }
            exp_annotations:
              summary: The etcd member at a does not answer.
              runbook: an etcd member or monitor dies

  - name: one node dies, and then the last
    interval: 1m
    input_series:
      - { series: 'up{job="contrail-node",instance="a"}', values: 0x20 }
      - { series: 'up{job="contrail-node",instance="b"}', values: 1x9 0x10 }
    alert_rule_test:
      - { alertname: ContrailNodeDown, eval_time: 4m, exp_alerts: [] }
      - alertname: ContrailNodeDown
        eval_time: 6m
        exp_alerts:
          - exp_labels: { job: contrail-node, instance: a, severity: warning }
            exp_annotations:
              summary: The node at a is down, or cannot reach etcd.
              runbook: a node dies; the network splits
      - { alertname: ContrailNoNodes, eval_time: 9m, exp_alerts: [] }
      - alertname: ContrailNoNodes
        eval_time: 12m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: No node answers.
              runbook: all hosts lose power

  - name: a node that is slow for a moment, and then mostly lacks the store
    interval: 1m
    input_series:
      - { series: 'contrail_degraded{instance="a",condition="slow"}', values: 0x5 1 0x20 }
      - { series: 'contrail_degraded{instance="a",condition="no_store"}', values: 0x9 1 1 0 1 1 1 1 0 1 1 1 }
    alert_rule_test:
      - { alertname: ContrailNodeDegraded, eval_time: 9m, exp_alerts: [] }
      - alertname: ContrailNodeDegraded
        eval_time: 18m
        exp_alerts:
          - exp_labels: { instance: a, condition: no_store, severity: warning }
            exp_annotations:
              summary: The node at a has had no_store for most of five minutes.
              runbook: a node logs that its `health has changed`; a node is slower than its peers; the network splits

  - name: one restart, and then another
    interval: 1m
    input_series:
      - { series: 'process_cpu_seconds_total{job="contrail-node",instance="a"}', values: 1+9x9 1+9x9 1+9x9 }
    alert_rule_test:
      - { alertname: ContrailNodeRestarting, eval_time: 15m, exp_alerts: [] }
      - alertname: ContrailNodeRestarting
        eval_time: 25m
        exp_alerts:
          - exp_labels: { job: contrail-node, instance: a, severity: warning }
            exp_annotations:
              summary: The node at a has started again 2 times in half an hour.
              runbook: a node stops making progress

  - name: a burst of failovers, and then a steady stream
    interval: 1m
    input_series:
      - { series: 'contrail_gateway_failovers_total', values: 0x4 100x19 100+30x30 }
    alert_rule_test:
      - { alertname: ContrailGatewaysFailing, eval_time: 20m, exp_alerts: [] }
      - alertname: ContrailGatewaysFailing
        eval_time: 45m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: Requests to the store keep failing at one gateway, or being overtaken by another.
              runbook: a gateway dies

  - name: a store that fills
    interval: 1m
    input_series:
      - { series: 'contrail_store_used_ratio', values: 0.6x19 0.75x19 0.86x9 }
      - { series: 'contrail_store_full', values: 0x39 1x9 }
    alert_rule_test:
      - { alertname: ContrailStoreNearlyFull, eval_time: 19m, exp_alerts: [] }
      - alertname: ContrailStoreNearlyFull
        eval_time: 35m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The store is at 75%.
              runbook: the store is full
      - { alertname: ContrailStoreFull, eval_time: 35m, exp_alerts: [] }
      - alertname: ContrailStoreFull
        eval_time: 42m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: The store refuses all uploads.
              runbook: the store is full

  - name: a few refusals, and then many
    interval: 1m
    input_series:
      - { series: 'contrail_queries_accepted_total', values: 0+10x80 }
      - { series: 'contrail_queries_refused_total', values: 0+1x39 40+10x40 }
    alert_rule_test:
      - { alertname: ContrailQueriesRefused, eval_time: 39m, exp_alerts: [] }
      - alertname: ContrailQueriesRefused
        eval_time: 70m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: More than a fifth of all submissions are refused as busy.
              runbook: queries are refused as `busy`

  - name: a query fails
    interval: 1m
    input_series:
      - { series: 'contrail_queries_failed_total{code="crashed"}', values: 0x9 1x33 }
    alert_rule_test:
      - { alertname: ContrailQueriesFailed, eval_time: 8m, exp_alerts: [] }
      - alertname: ContrailQueriesFailed
        eval_time: 12m
        exp_alerts:
          - exp_labels: { code: crashed, severity: warning }
            exp_annotations:
              summary: A query failed with crashed.
              runbook: a query fails with
      - { alertname: ContrailQueriesFailed, eval_time: 30m, exp_alerts: [] }

  - name: etcd fills up
    interval: 1m
    input_series:
      - { series: 'etcd_mvcc_db_total_size_in_bytes{job="contrail-etcd"}', values: 50x9 90x30 }
      - { series: 'etcd_server_quota_backend_bytes{job="contrail-etcd"}', values: 100x40 }
      - { series: contrail_etcd_full, values: 0x29 1x10 }
    alert_rule_test:
      - { alertname: ContrailEtcdNearlyFull, eval_time: 9m, exp_alerts: [] }
      - alertname: ContrailEtcdNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: etcd is at 90% of its quota.
              runbook: etcd is full
      - { alertname: ContrailEtcdFull, eval_time: 20m, exp_alerts: [] }
      - alertname: ContrailEtcdFull
        eval_time: 31m
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations:
              summary: etcd refuses all writes.
              runbook: etcd is full

  - name: a node reads a damaged value as it starts
    interval: 1m
    input_series:
      - { series: 'contrail_etcd_damaged_reads_total{instance="alpha"}', values: 1x80 }
      - { series: 'contrail_etcd_damaged_reads_total{instance="bravo"}', values: 0x80 }
    alert_rule_test:
      - alertname: ContrailEtcdDamaged
        eval_time: 1m
        exp_alerts:
          - exp_labels: { instance: alpha, severity: critical }
            exp_annotations:
              summary: A member of etcd has a damaged value. The log of the node at alpha names it.
              runbook: a member of etcd has a damaged value
      - { alertname: ContrailEtcdDamaged, eval_time: 70m, exp_alerts: [] }

  - name: a follower that catches up, and then one that does not
    interval: 1m
    input_series:
      - { series: 'contrail_followers_longest_lag_seconds{instance="alpha"}', values: 5x4 300x5 5x9 200+60x20 }
      - { series: 'contrail_followers_longest_lag_seconds{instance="bravo"}', values: 0x45 }
    alert_rule_test:
      - { alertname: ContrailFollowerBehind, eval_time: 25m, exp_alerts: [] }
      - alertname: ContrailFollowerBehind
        eval_time: 33m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: The graph of a live run is more than two minutes behind.
              runbook: a live run's graph falls behind

  - name: a follower stops, beside one that stopped long ago
    interval: 1m
    input_series:
      - { series: 'contrail_followers_stopped{instance="alpha"}', values: 1x69 2x80 }
    alert_rule_test:
      - { alertname: ContrailFollowerStopped, eval_time: 69m, exp_alerts: [] }
      - alertname: ContrailFollowerStopped
        eval_time: 77m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A live run is no longer linked as it arrives.
              runbook: a live run's graph falls behind
      - { alertname: ContrailFollowerStopped, eval_time: 140m, exp_alerts: [] }

  - name: a watch that catches up, and then one that does not
    interval: 1m
    input_series:
      - { series: 'contrail_watches_behind{instance="alpha"}', values: 1x5 0x9 1x20 }
    alert_rule_test:
      - { alertname: ContrailWatchBehind, eval_time: 20m, exp_alerts: [] }
      - alertname: ContrailWatchBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations:
              summary: A watch for leaks is more than a minute behind.
              runbook: a watch falls behind
