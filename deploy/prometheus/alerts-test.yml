rule_files: [alerts.yml]
tests:
  - name: a sound cluster is silent
    interval: 1m
    input_series:
      - { series: 'up{job="takt", instance="a"}', values: 1x30 }
      - { series: 'takt_leader{job="takt", instance="a"}', values: 1x30 }
      - { series: 'takt_leader{job="takt", instance="b"}', values: 0x30 }
      - { series: 'takt_job_state{job="takt", instance="a", name="pay", state="running"}', values: 1x30 }
      - { series: 'takt_job_state{job="takt", instance="a", name="old", state="failed"}', values: 0x30 }
      - { series: 'takt_job_waiting{job="takt", instance="a", name="pay"}', values: 0x30 }
      - { series: 'takt_job_protection{job="takt", instance="a", name="pay", state="missing"}', values: 0x30 }
      - { series: 'takt_job_backlog_seconds{job="takt", instance="a", name="pay"}', values: 1x30 }
      - { series: 'takt_job_commit_delay_seconds{job="takt", instance="a", name="pay", quantile="0.99"}', values: 0.1x30 }
      - { series: 'takt_job_records_total{job="takt", instance="a", name="pay"}', values: 0+1000x30 }
      - { series: 'takt_job_rejects_total{job="takt", instance="a", name="pay"}', values: 0+5x30 }
      - { series: 'takt_job_archive_lag_seconds{job="takt", instance="a", name="pay"}', values: 20x30 }
      - { series: 'takt_worker_up{job="takt", instance="a", name="w"}', values: 1x30 }
      - { series: 'takt_worker_blocks_missing{job="takt", instance="a", name="w"}', values: 0x30 }
      - { series: 'takt_worker_free_bytes{job="takt", instance="a", name="w"}', values: 1e11-1e8x30 }
      - { series: 'takt_worker_disk_stall_seconds{job="takt", instance="a", name="w"}', values: 0.1x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples: []
  - name: each trouble has its alert
    interval: 1m
    input_series:
      - { series: 'takt_leader{job="takt", instance="a"}', values: 1x30 }
      - { series: 'takt_job_state{job="takt", instance="a", name="pay", state="running"}', values: 1x30 }
      - { series: 'takt_job_state{job="takt", instance="a", name="old", state="failed"}', values: 1x30 }
      - { series: 'takt_job_waiting{job="takt", instance="a", name="pay"}', values: 1x30 }
      - { series: 'takt_job_protection{job="takt", instance="a", name="pay", state="missing"}', values: 1x30 }
      - { series: 'takt_job_backlog_seconds{job="takt", instance="a", name="pay"}', values: 11x30 }
      - { series: 'takt_job_commit_delay_seconds{job="takt", instance="a", name="pay", quantile="0.99"}', values: 0.4x30 }
      - { series: 'takt_job_records_total{job="takt", instance="a", name="pay"}', values: 0+1000x30 }
      - { series: 'takt_job_rejects_total{job="takt", instance="a", name="pay"}', values: 0+20x30 }
      - { series: 'takt_job_archive_lag_seconds{job="takt", instance="a", name="pay"}', values: 400x30 }
      - { series: 'takt_worker_up{job="takt", instance="a", name="w"}', values: 0x30 }
      - { series: 'takt_worker_blocks_missing{job="takt", instance="a", name="w"}', values: 3x30 }
      - { series: 'takt_worker_free_bytes{job="takt", instance="a", name="w"}', values: 1e11-1e9x30 }
      - { series: 'takt_worker_disk_stall_seconds{job="takt", instance="a", name="w"}', values: 3x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="TaktNoStandby"}', value: 1 }
          - { labels: '{alertname="TaktJobFailed"}', value: 1 }
          - { labels: '{alertname="TaktJobStandsStill"}', value: 1 }
          - { labels: '{alertname="TaktJobBehind"}', value: 1 }
          - { labels: '{alertname="TaktJobLate"}', value: 1 }
          - { labels: '{alertname="TaktJobNotProtected"}', value: 1 }
          - { labels: '{alertname="TaktJobRejects"}', value: 1 }
          - { labels: '{alertname="TaktArchiveBehind"}', value: 1 }
          - { labels: '{alertname="TaktWorkerDown"}', value: 1 }
          - { labels: '{alertname="TaktBlocksMissing"}', value: 1 }
          - { labels: '{alertname="TaktDiskFills"}', value: 1 }
          - { labels: '{alertname="TaktDiskStalls"}', value: 1 }
  - name: two standbys are no leader
    interval: 1m
    input_series:
      - { series: 'takt_leader{job="takt", instance="a"}', values: 0x5 }
      - { series: 'takt_leader{job="takt", instance="b"}', values: 0x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TaktNoLeader"}', value: 1 }
  - name: nor is silence
    interval: 1m
    input_series:
      - { series: 'up{job="takt", instance="a"}', values: 0x5 }
      - { series: 'up{job="takt", instance="b"}', values: 0x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TaktNoLeader"}', value: 1 }
  - name: a takeover does not restart the wait
    interval: 1m
    input_series:
      - { series: 'takt_worker_up{job="takt", instance="a", name="w"}', values: 0x2 stale }
      - { series: 'takt_worker_up{job="takt", instance="b", name="w"}', values: _x3 0x5 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TaktWorkerDown"}', value: 1 }
  - name: a stopped job is not behind, and a restart is no outage
    interval: 1m
    input_series:
      - { series: 'takt_job_state{job="takt", instance="a", name="pay", state="running"}', values: 0x9 }
      - { series: 'takt_job_backlog_seconds{job="takt", instance="a", name="pay"}', values: 99x9 }
      - { series: 'takt_worker_up{job="takt", instance="a", name="w"}', values: 1x3 0x2 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
  - name: a full disk that no longer fills is still told
    interval: 1m
    input_series:
      - { series: 'takt_worker_free_bytes{job="takt", instance="a", name="w"}', values: 1e9x30 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 25m
        exp_samples:
          - { labels: '{alertname="TaktDiskFills"}', value: 1 }
