# Alert rules for Prometheus. alerts-test.yaml shows each one firing, and staying quiet.

groups:
  - name: tessel
    rules:
      - alert: TesselNodeDown
        expr: up{job=~"tessel.*"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: 'Node {{ $labels.instance }} does not answer'
          description: 'Start it again. Its hosts are one more failure from stopping.'

      # A node that is down exports nothing, and its target may vanish too. So this rule and the next look for
      # what was there in the last day. Silence them for that long after you have deleted a cluster.
      - alert: TesselClusterDown
        expr: count by (job) (last_over_time(up{job=~"tessel.*"}[1d])) unless count by (job) (up == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'No node of {{ $labels.job }} answers'
          description: 'Nothing is served. Start the nodes again, and then see `tessel status`.'

      - alert: TesselHostNotServed
        expr: count by (job, host) (last_over_time(tessel_copy_leads[1d])) unless count by (job, host) (tessel_copy_leads == 1)
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'Host {{ $labels.host }} has no leader'
          description: 'Transactions that use it wait. `tessel status` says what it is waiting for.'

      - alert: TesselHostShortOfReplicas
        expr: sum by (job, host) (tessel_copy_takes_part) < 3
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'Host {{ $labels.host }} has fewer than three working replicas'
          description: 'One more failure stops it. Remove this rule for a cluster of one or two nodes.'

      - alert: TesselHostDownToThreeOfFive
        expr: sum by (job, host) (tessel_copy_takes_part) <= 3 and max by (job, host) (tessel_copy_wanted) == 5
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: 'Host {{ $labels.host }} has lost two of its five replicas'
          description: 'One more failure may stop it. Start or replace the nodes that `tessel status` names.'

      - alert: TesselReplicasDiverged
        expr: max by (job, host) (tessel_copy_divergent) > 0
        labels: { severity: critical }
        annotations:
          summary: 'The replicas of host {{ $labels.host }} hold different data'
          description: 'See "Replace a diverged replica" in docs/recovery.md.'

      - alert: TesselLogStalled
        expr: max by (job, host) (tessel_copy_stalled) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: 'The log of host {{ $labels.host }} has stopped'
          description: 'A replica has entries that it cannot apply. See `tessel status`.'

      - alert: TesselTransactionStuck
        expr: tessel_oldest_transaction_seconds > 5
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: 'A transaction at {{ $labels.instance }} has run for over 5 s'
          description: 'A host is away or overloaded, or a body is stuck. `tessel status` names its worker.'

      - alert: TesselCallsQueued
        expr: tessel_calls_queued > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'Calls keep waiting for admission at {{ $labels.instance }}'
          description: 'The cluster is offered more than it can commit. Spread the busy variables, or add nodes.'

      - alert: TesselCommitsSlow
        expr: histogram_quantile(0.99, rate(tessel_commit_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'One commit in a hundred at {{ $labels.instance }} takes over 250 ms'
          description: 'A disk or the network is slow, or a node is busy.'

      - alert: TesselCallsSlow
        expr: histogram_quantile(0.99, sum by (job, call, le) (rate(tessel_call_seconds_bucket[5m]))) > 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'One call of {{ $labels.call }} in a hundred takes over 1 s'
          description: '`tessel top` says where the time goes.'

      - alert: TesselCallsWaiting
        expr: tessel_oldest_request_seconds > 2
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: 'Calls at {{ $labels.instance }} keep waiting for over 2 s'
          description: '`tessel top` names the keys that they wait for, and `tessel status` any host that is away.'

      - alert: TesselFlushesSlow
        expr: histogram_quantile(0.99, rate(tessel_flush_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: 'One flush in a hundred at {{ $labels.instance }} takes over 100 ms'
          description: 'Every commit waits for a flush. The disk is slow, shared or failing.'

      - alert: TesselManyConflicts
        expr: sum by (job) (rate(tessel_conflicts_total[5m])) > 10 + sum by (job) (rate(tessel_commits_total[5m]))
        for: 10m
        labels: { severity: info }
        annotations:
          summary: 'More commits are refused than succeed'
          description: 'A variable is too hot, and `tessel status` names it. A counter or a bag may suit it.'

      - alert: TesselQueueNotDraining
        expr: min_over_time(tessel_queue_depth[15m]) > 1000 and deriv(tessel_queue_depth[15m]) >= 0
        for: 15m
        labels: { severity: info }
        annotations:
          summary: '{{ $labels.queue }} holds over 1,000 items, and is not shrinking'
          description: 'Its workers are too few, or have stopped.'

      - alert: TesselJobsOld
        expr: tessel_oldest_job_seconds > 900
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'A job in {{ $labels.queue }} has been ready for over 15 minutes'
          description: 'Its workers are too few, or have stopped. See `tessel jobs list`.'

      - alert: TesselJobsDead
        expr: tessel_jobs{state="dead"} > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: '{{ $labels.queue }} has jobs that have used all their tries'
          description: '`tessel jobs show` gives the reason. Mend that, and run `tessel jobs retry`.'

      - alert: TesselWorkersUnheard
        expr: max by (job) (tessel_unheard_workers) > 0
        for: 1h
        labels: { severity: info }
        annotations:
          summary: 'Some workers have not been heard from for an hour'
          description: 'What they held is kept. `tessel status` names their machines, and `tessel gone` frees it.'

      - alert: TesselNotReclaiming
        # A cluster with nothing to reclaim makes no collections at all.
        expr: >-
          sum by (job) (increase(tessel_collections_finished_total[10m])) == 0
          and sum by (job) (increase(tessel_collections_failed_total[10m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'No collection has finished for ten minutes'
          description: 'Variables that no one can reach are not being deleted. See `tessel status`.'

      - alert: TesselDiskFilling
        expr: tessel_disk_free_bytes < tessel_disk_used_bytes or tessel_disk_free_bytes < 0.1 * tessel_disk_size_bytes
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: 'The disk of {{ $labels.instance }} is nearly full'
          description: 'A node needs room to write its snapshots afresh, and its replicas stand still on a full disk.'

      - alert: TesselRoomLow
        expr: 0 < tessel_spare_bytes < tessel_reserve_bytes
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: 'The {{ $labels.resource }} of {{ $labels.instance }} is filling up'
          description: 'Transactions that would store more will soon be refused. See `tessel status`.'

      - alert: TesselGrowthRefused
        expr: tessel_spare_bytes == 0
        labels: { severity: critical }
        annotations:
          summary: 'The {{ $labels.resource }} of {{ $labels.instance }} is nearly full'
          description: 'Transactions that would store more may fail as `Full`. Drain a backlog, or give the node more.'

      - alert: TesselConsumerBehind
        expr: tessel_feed_kept_bytes > tessel_feed_limit_bytes / 2 or tessel_feed_lost == 1
        labels: { severity: warning }
        annotations:
          summary: 'The consumer {{ $labels.consumer }} is far behind host {{ $labels.host }}'
          description: 'Start it again, or drop it if it is no longer wanted. See `tessel feed --list`.'

      - alert: TesselCertificateExpiring
        expr: tessel_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: 'The {{ $labels.certificate }} certificate at {{ $labels.instance }} expires within 30 days'
          description: 'Make new ones with `tessel certs`, and restart the nodes one at a time.'

      - alert: TesselVersionsDiffer
        expr: count by (job) (count by (job, version, commit) (tessel_build_info)) > 1
        for: 1h
        labels: { severity: info }
        annotations:
          summary: 'The nodes run different builds'
          description: 'An upgrade has been left unfinished.'
