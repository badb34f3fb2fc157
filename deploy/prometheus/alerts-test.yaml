# Run with: promtool test rules deploy/prometheus/alerts-test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 5s
tests:
  - name: only the loss of the controller on every broker fires
    interval: 5s
    input_series:
      - {series: 'headstart_cluster_controller_acting{instance="a"}', values: 0x24}
      - {series: 'headstart_cluster_controller_acting{instance="b"}', values: 1x12 0x11}
    alert_rule_test:
      - {eval_time: 55s, alertname: HeadstartNoController, exp_alerts: []}
      - eval_time: 90s
        alertname: HeadstartNoController
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No controller is acting, so the fleet does not scale.
  - name: a shard without a leader fires, but an election does not
    interval: 5s
    input_series:
      - {series: 'headstart_cluster_leaderless_shards{instance="a"}', values: 0 1 0 0 1x6}
    alert_rule_test:
      - {eval_time: 5s, alertname: HeadstartShardWithoutLeader, exp_alerts: []}
      - eval_time: 40s
        alertname: HeadstartShardWithoutLeader
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: A broker knows no leader for a shard, so batches for that shard get 503.
  - name: a refusal fires with its reason
    interval: 5s
    input_series:
      - {series: 'headstart_ingress_refused_messages_total{reason="capacity"}', values: 0x6 500x6}
      - {series: 'headstart_ingress_refused_messages_total{reason="disk"}', values: 0x13}
    alert_rule_test:
      - eval_time: 60s
        alertname: HeadstartRefusingMessages
        exp_alerts:
          - exp_labels: {severity: critical, reason: capacity}
            exp_annotations:
              summary: Ingress is refusing messages with reason capacity.
  - name: messages that were late between two scrapes miss the deadline
    interval: 15s
    input_series:
      - {series: 'headstart_cluster_latency_p99_seconds{instance="a"}', values: 0.1x8}
      - {series: 'headstart_scoring_latency_seconds_count{instance="a"}', values: 0+1000x8}
      - {series: 'headstart_scoring_on_time_messages_total{instance="a"}', values: 0+1000x6 6900 7900}
      - {series: 'headstart_scoring_latency_seconds_count{instance="b"}', values: 0x8}
      - {series: 'headstart_scoring_on_time_messages_total{instance="b"}', values: 0x8}
    alert_rule_test:
      - eval_time: 90s
        alertname: HeadstartDeadlineMissed
        exp_alerts: []
      - eval_time: 120s
        alertname: HeadstartDeadlineMissed
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: Over 1% of the messages missed the deadline.
  - name: the readiness verdict fires with its reason
    interval: 10s
    input_series:
      - {series: 'headstart_cluster_readiness_reasons{code="disk_full", verdict="not_ready"}', values: 1x10}
      - {series: 'headstart_cluster_readiness_reasons{code="no_agent", verdict="not_ready"}', values: 0x10}
    alert_rule_test:
      - eval_time: 100s
        alertname: HeadstartNotReady
        exp_alerts:
          - exp_labels: {severity: critical, code: disk_full}
            exp_annotations:
              summary: "The cluster cannot hold its contract: disk_full."
