# For `promtool test rules`. Each alert has a case in which it must fire, and then one in which none may.

rule_files: [alerts.yaml]

tests:
  - name: TesselNodeDown fires
    interval: 1m
    input_series:
      - { series: 'up{job="tessel",instance="a"}', values: 0x90 }
      - { series: 'up{job="tessel",instance="b"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselNodeDown"}', value: 1 }]
  - name: TesselNodeDown is quiet
    interval: 1m
    input_series:
      - { series: 'up{job="tessel",instance="a"}', values: 1x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselClusterDown fires
    interval: 1m
    input_series:
      - { series: 'up{job="tessel",instance="a"}', values: 1x9 0x80 }
      - { series: 'up{job="tessel",instance="b"}', values: 1x9 0x80 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselClusterDown"}', value: 1 }]
  - name: TesselClusterDown fires once the targets have vanished
    interval: 1m
    input_series:
      - { series: 'up{job="tessel",instance="a"}', values: 1x9 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselClusterDown"}', value: 1 }]
  - name: TesselClusterDown is quiet
    interval: 1m
    input_series:
      - { series: 'up{job="tessel",instance="a"}', values: 1x9 stale }
      - { series: 'up{job="tessel",instance="b"}', values: 1x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselHostNotServed fires once all its replicas are down
    interval: 1m
    input_series:
      - { series: 'tessel_copy_leads{job="tessel",instance="a",host="2"}', values: 1x9 stale }
      - { series: 'up{job="tessel",instance="d"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselHostNotServed"}', value: 1 }]
  - name: TesselHostNotServed fires
    interval: 1m
    input_series:
      - { series: 'tessel_copy_leads{job="tessel",instance="a",host="2"}', values: 0x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselHostNotServed"}', value: 1 }]
  - name: TesselHostNotServed is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_copy_leads{job="tessel",instance="a",host="2"}', values: 1x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselHostShortOfReplicas fires
    interval: 1m
    input_series:
      - { series: 'tessel_copy_takes_part{job="tessel",instance="a",host="2"}', values: 2x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselHostShortOfReplicas"}', value: 1 }]
  - name: TesselHostShortOfReplicas is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_copy_takes_part{job="tessel",instance="a",host="2"}', values: 3x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselHostDownToThreeOfFive fires
    interval: 1m
    input_series:
      - { series: 'tessel_copy_takes_part{job="tessel",instance="a",host="2"}', values: 3x90 }
      - { series: 'tessel_copy_wanted{job="tessel",instance="a",host="2"}', values: 5x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing",severity="critical"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselHostDownToThreeOfFive"}', value: 1 }]
  - name: TesselHostDownToThreeOfFive is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_copy_takes_part{job="tessel",instance="a",host="2"}', values: 4x90 }
      - { series: 'tessel_copy_wanted{job="tessel",instance="a",host="2"}', values: 5x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }
  - name: TesselHostDownToThreeOfFive is quiet at three of three
    interval: 1m
    input_series:
      - { series: 'tessel_copy_takes_part{job="tessel",instance="a",host="2"}', values: 3x90 }
      - { series: 'tessel_copy_wanted{job="tessel",instance="a",host="2"}', values: 3x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselReplicasDiverged fires
    interval: 1m
    input_series:
      - { series: 'tessel_copy_divergent{job="tessel",instance="a",host="2"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselReplicasDiverged"}', value: 1 }]
  - name: TesselReplicasDiverged is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_copy_divergent{job="tessel",instance="a",host="2"}', values: 0x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselLogStalled fires
    interval: 1m
    input_series:
      - { series: 'tessel_copy_stalled{job="tessel",instance="a",host="2"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselLogStalled"}', value: 1 }]
  - name: TesselLogStalled is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_copy_stalled{job="tessel",instance="a",host="2"}', values: 0x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselTransactionStuck fires
    interval: 1m
    input_series:
      - { series: 'tessel_oldest_transaction_seconds{job="tessel",instance="a"}', values: 9x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselTransactionStuck"}', value: 1 }]
  - name: TesselTransactionStuck is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_oldest_transaction_seconds{job="tessel",instance="a"}', values: 1x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselCallsQueued fires
    interval: 1m
    input_series:
      - { series: 'tessel_calls_queued{job="tessel",instance="a"}', values: 50x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselCallsQueued"}', value: 1 }]
  - name: TesselCallsQueued is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_calls_queued{job="tessel",instance="a"}', values: 0x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselCommitsSlow fires
    interval: 1m
    input_series:
      - { series: 'tessel_commit_seconds_bucket{job="tessel",instance="a",le="0.1"}', values: 0+50x90 }
      - { series: 'tessel_commit_seconds_bucket{job="tessel",instance="a",le="1"}', values: 0+100x90 }
      - { series: 'tessel_commit_seconds_bucket{job="tessel",instance="a",le="+Inf"}', values: 0+100x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselCommitsSlow"}', value: 1 }]
  - name: TesselCommitsSlow is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_commit_seconds_bucket{job="tessel",instance="a",le="0.1"}', values: 0+100x90 }
      - { series: 'tessel_commit_seconds_bucket{job="tessel",instance="a",le="1"}', values: 0+100x90 }
      - { series: 'tessel_commit_seconds_bucket{job="tessel",instance="a",le="+Inf"}', values: 0+100x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselFlushesSlow fires
    interval: 1m
    input_series:
      - { series: 'tessel_flush_seconds_bucket{job="tessel",instance="a",le="0.01"}', values: 0+50x90 }
      - { series: 'tessel_flush_seconds_bucket{job="tessel",instance="a",le="1"}', values: 0+100x90 }
      - { series: 'tessel_flush_seconds_bucket{job="tessel",instance="a",le="+Inf"}', values: 0+100x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselFlushesSlow"}', value: 1 }]
  - name: TesselFlushesSlow is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_flush_seconds_bucket{job="tessel",instance="a",le="0.01"}', values: 0+100x90 }
      - { series: 'tessel_flush_seconds_bucket{job="tessel",instance="a",le="1"}', values: 0+100x90 }
      - { series: 'tessel_flush_seconds_bucket{job="tessel",instance="a",le="+Inf"}', values: 0+100x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselManyConflicts fires
    interval: 1m
    input_series:
      - { series: 'tessel_conflicts_total{job="tessel",instance="a"}', values: 0+9000x90 }
      - { series: 'tessel_commits_total{job="tessel",instance="a"}', values: 0+6000x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselManyConflicts"}', value: 1 }]
  - name: TesselManyConflicts is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_conflicts_total{job="tessel",instance="a"}', values: 0+600x90 }
      - { series: 'tessel_commits_total{job="tessel",instance="a"}', values: 0+6000x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselQueueNotDraining fires
    interval: 1m
    input_series:
      - { series: 'tessel_queue_depth{job="tessel",instance="a",queue="jobs"}', values: 2000+10x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselQueueNotDraining"}', value: 1 }]
  - name: TesselQueueNotDraining is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_queue_depth{job="tessel",instance="a",queue="jobs"}', values: 9000-10x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselNotReclaiming fires
    interval: 1m
    input_series:
      - { series: 'tessel_collections_finished_total{job="tessel",instance="a"}', values: 7x90 }
      - { series: 'tessel_collections_failed_total{job="tessel",instance="a"}', values: 0+3x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselNotReclaiming"}', value: 1 }]
  - name: TesselNotReclaiming is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_collections_finished_total{job="tessel",instance="a"}', values: 0+3x90 }
      - { series: 'tessel_collections_failed_total{job="tessel",instance="a"}', values: 0+3x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselDiskFilling fires
    interval: 1m
    input_series:
      - { series: 'tessel_disk_free_bytes{job="tessel",instance="a"}', values: 5x90 }
      - { series: 'tessel_disk_used_bytes{job="tessel",instance="a"}', values: 1x90 }
      - { series: 'tessel_disk_size_bytes{job="tessel",instance="a"}', values: 100x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselDiskFilling"}', value: 1 }]
  - name: TesselDiskFilling is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_disk_free_bytes{job="tessel",instance="a"}', values: 50x90 }
      - { series: 'tessel_disk_used_bytes{job="tessel",instance="a"}', values: 1x90 }
      - { series: 'tessel_disk_size_bytes{job="tessel",instance="a"}', values: 100x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselRoomLow fires
    interval: 1m
    input_series:
      - { series: 'tessel_spare_bytes{job="tessel",instance="a",resource="disk"}', values: 5x90 }
      - { series: 'tessel_reserve_bytes{job="tessel",instance="a",resource="disk"}', values: 10x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselRoomLow"}', value: 1 }]
  - name: TesselRoomLow is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_spare_bytes{job="tessel",instance="a",resource="disk"}', values: 11x90 }
      - { series: 'tessel_reserve_bytes{job="tessel",instance="a",resource="disk"}', values: 10x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselGrowthRefused fires
    interval: 1m
    input_series:
      - { series: 'tessel_spare_bytes{job="tessel",instance="a",resource="disk"}', values: 0x90 }
      - { series: 'tessel_reserve_bytes{job="tessel",instance="a",resource="disk"}', values: 10x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselGrowthRefused"}', value: 1 }]
  - name: TesselGrowthRefused is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_spare_bytes{job="tessel",instance="a",resource="disk"}', values: 50x90 }
      - { series: 'tessel_reserve_bytes{job="tessel",instance="a",resource="disk"}', values: 10x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselCertificateExpiring fires
    interval: 1m
    input_series:
      - { series: 'tessel_certificate_expiry_timestamp_seconds{job="tessel",instance="a",certificate="node"}', values: 86400x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselCertificateExpiring"}', value: 1 }]
  - name: TesselCertificateExpiring is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_certificate_expiry_timestamp_seconds{job="tessel",instance="a",certificate="node"}', values: 9000000x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselVersionsDiffer fires
    interval: 1m
    input_series:
      - { series: 'tessel_build_info{job="tessel",instance="a",version="1",commit="c"}', values: 1x90 }
      - { series: 'tessel_build_info{job="tessel",instance="b",version="2",commit="d"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselVersionsDiffer"}', value: 1 }]
  - name: TesselVersionsDiffer is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_build_info{job="tessel",instance="a",version="1",commit="c"}', values: 1x90 }
      - { series: 'tessel_build_info{job="tessel",instance="b",version="2",commit="d"}', values: _x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselConsumerBehind fires
    interval: 1m
    input_series:
      - { series: 'tessel_feed_kept_bytes{job="tessel",instance="a",consumer="slow",host="1"}', values: 60x90 }
      - { series: 'tessel_feed_limit_bytes{job="tessel",instance="a",consumer="slow",host="1"}', values: 100x90 }
      - { series: 'tessel_feed_lost{job="tessel",instance="a",consumer="lost",host="1"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselConsumerBehind"}', value: 2 }]
  - name: TesselConsumerBehind is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_feed_kept_bytes{job="tessel",instance="a",consumer="quick",host="1"}', values: 40x90 }
      - { series: 'tessel_feed_limit_bytes{job="tessel",instance="a",consumer="quick",host="1"}', values: 100x90 }
      - { series: 'tessel_feed_lost{job="tessel",instance="a",consumer="quick",host="1"}', values: 0x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselCallsSlow fires
    interval: 1m
    input_series:
      - { series: 'tessel_call_seconds_bucket{job="tessel",instance="a",call="order",le="0.5"}', values: 0+90x90 }
      - { series: 'tessel_call_seconds_bucket{job="tessel",instance="a",call="order",le="4"}', values: 0+100x90 }
      - { series: 'tessel_call_seconds_bucket{job="tessel",instance="a",call="order",le="+Inf"}', values: 0+100x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselCallsSlow"}', value: 1 }]
  - name: TesselCallsSlow is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_call_seconds_bucket{job="tessel",instance="a",call="order",le="0.5"}', values: 0+999x90 }
      - { series: 'tessel_call_seconds_bucket{job="tessel",instance="a",call="order",le="4"}', values: 0+1000x90 }
      - { series: 'tessel_call_seconds_bucket{job="tessel",instance="a",call="order",le="+Inf"}', values: 0+1000x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselCallsWaiting fires
    interval: 1m
    input_series:
      - { series: 'tessel_oldest_request_seconds{job="tessel",instance="a"}', values: 3x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselCallsWaiting"}', value: 1 }]
  - name: TesselCallsWaiting is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_oldest_request_seconds{job="tessel",instance="a"}', values: 1x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselJobsOld fires
    interval: 1m
    input_series:
      - { series: 'tessel_oldest_job_seconds{job="tessel",instance="a",queue="picks"}', values: 0+60x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselJobsOld"}', value: 1 }]
  - name: TesselJobsOld is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_oldest_job_seconds{job="tessel",instance="a",queue="picks"}', values: 600x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselJobsDead fires
    interval: 1m
    input_series:
      - { series: 'tessel_jobs{job="tessel",instance="a",queue="picks",state="dead"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselJobsDead"}', value: 1 }]
  - name: TesselJobsDead is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_jobs{job="tessel",instance="a",queue="picks",state="dead"}', values: 0x90 }
      - { series: 'tessel_jobs{job="tessel",instance="a",queue="picks",state="ready"}', values: 5x90 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }

  - name: TesselWorkersUnheard fires
    interval: 1m
    input_series:
      - { series: 'tessel_unheard_workers{job="tessel",instance="a"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 80m
        exp_samples: [{ labels: '{alertname="TesselWorkersUnheard"}', value: 1 }]
  - name: TesselWorkersUnheard is quiet
    interval: 1m
    input_series:
      - { series: 'tessel_unheard_workers{job="tessel",instance="a"}', values: 1x30 0x60 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 80m }
