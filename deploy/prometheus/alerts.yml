# Give each cluster a scrape job of its own, with a name that starts with "takt".
# A series moves to another instance with the lead, so each rule drops that label.
groups:
  - name: takt
    rules:
      - alert: TaktNoLeader
        expr: max by (job) (takt_leader) == 0 or max by (job) (up{job=~"takt.*"}) == 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No coordinator of {{ $labels.job }} leads or answers. Check the coordinators, the metastore and the scrape's token."
          runbook: docs/runbook.md#no-coordinator-leads
      - alert: TaktNoStandby
        expr: count by (job) (takt_leader) < 2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.job }} has one coordinator. Start another."
          runbook: docs/runbook.md#no-coordinator-leads
      - alert: TaktJobFailed
        expr: max by (job, name) (takt_job_state{state="failed"} == 1)
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.name }} has failed. See takt status."
          runbook: docs/runbook.md#a-job-has-failed
      - alert: TaktJobStandsStill
        expr: max by (job, name) (takt_job_waiting == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.name }} or its sink stands still. See takt status."
          runbook: docs/runbook.md#a-job-stands-still
      - alert: TaktJobBehind
        expr: max by (job, name) (takt_job_backlog_seconds > 10 and on (job, name) takt_job_state{state="running"} == 1)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.name }} is over 10 s behind its input. See takt explain."
          runbook: docs/runbook.md#a-job-is-behind
      - alert: TaktJobLate
        expr: max by (job, name) (takt_job_commit_delay_seconds{quantile="0.99"} > 0.3 and on (job, name) takt_job_state{state="running"} == 1)
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} commits batches over 300 ms after their close. See takt explain."
          runbook: docs/runbook.md#a-job-is-behind
      - alert: TaktJobNotProtected
        expr: max by (job, name) (takt_job_protection{state="missing"} == 1)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} lacks its second copy, so a worker's failure would make it late. See takt status."
          runbook: docs/runbook.md#a-job-is-not-protected
      - alert: TaktJobRejects
        expr: max by (job, name) (rate(takt_job_rejects_total[5m]) / rate(takt_job_records_total[5m]) > 0.01)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} rejects over 1% of its input. Read its output rejects."
          runbook: docs/runbook.md#many-records-are-rejected
      - alert: TaktArchiveBehind
        expr: max by (job, name) (takt_job_archive_lag_seconds > 300)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The archive of {{ $labels.name }} is over 5 minutes behind. See takt status."
          runbook: docs/runbook.md#the-archive-is-behind
      - alert: TaktWorkerDown
        expr: max by (job, name) (takt_worker_up == 0)
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.name }} is down. Start it or retire it."
          runbook: docs/runbook.md#a-worker-is-down-or-slow
      - alert: TaktBlocksMissing
        expr: max by (job, name) (takt_worker_blocks_missing > 0)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.name }} needs blocks that no worker in reach has. Bring the others back with their disks."
          runbook: docs/runbook.md#state-or-output-is-missing
      - alert: TaktDiskFills
        expr: max by (job, name) (predict_linear(takt_worker_free_bytes[30m], 4 * 3600) < 0 or takt_worker_free_bytes < 2 * 2^30)
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.name }} is nearly full, or will be in 4 hours. Add room, or shorten a retention."
          runbook: docs/runbook.md#a-disk-is-nearly-full
      - alert: TaktDiskStalls
        expr: max by (job, name) (takt_worker_disk_stall_seconds > 2)
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.name }} takes seconds to sync."
          runbook: docs/runbook.md#a-worker-is-down-or-slow
