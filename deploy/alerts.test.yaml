# Run with: promtool test rules deploy/alerts.test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: A failover of seconds is quiet, and lasting shedding fires
    interval: 1m
    input_series:
      - series: 'labeljoin_scores_total{instance="n1"}'
        values: 0+60000x30
      - series: 'labeljoin_score_failures_total{instance="n1"}'
        values: 0 0 5000x28
      - series: 'labeljoin_score_shed_total{instance="n1"}'
        values: 0x10 600+600x20
    alert_rule_test:
      - {alertname: LabeljoinScoresRefused, eval_time: 4m, exp_alerts: []}
      - alertname: LabeljoinScoresRefused
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over 0.1% of scoring requests fail or are shed. Check for lost zones, full disks and overload.
  - name: Only the slow scorer fires
    interval: 1m
    input_series:
      - series: 'labeljoin_score_duration_seconds_bucket{instance="n1", le="0.025"}'
        values: 0+900x30
      - series: 'labeljoin_score_duration_seconds_bucket{instance="n1", le="0.05"}'
        values: 0+1000x30
      - series: 'labeljoin_score_duration_seconds_bucket{instance="n1", le="+Inf"}'
        values: 0+1000x30
      - series: 'labeljoin_score_duration_seconds_bucket{instance="n2", le="0.025"}'
        values: 0+995x30
      - series: 'labeljoin_score_duration_seconds_bucket{instance="n2", le="0.05"}'
        values: 0+1000x30
      - series: 'labeljoin_score_duration_seconds_bucket{instance="n2", le="+Inf"}'
        values: 0+1000x30
    alert_rule_test:
      - {alertname: LabeljoinScoringSlow, eval_time: 4m, exp_alerts: []}
      - alertname: LabeljoinScoringSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page, instance: "n1"}
            exp_annotations:
              summary: The p99 on n1 is over 25 ms. Check its CPU and fsync time.
  - name: A restarted copy of the aggregates is quiet, and lasting faults fire
    interval: 1m
    input_series:
      - series: 'labeljoin_aggregate_reads_total{instance="n1"}'
        values: 0+60000x30
      - series: 'labeljoin_aggregate_unanswered_reads_total{instance="n1"}'
        values: 0 0 5000x8 6000+1000x20
      - series: 'labeljoin_aggregate_unsynced_copies{instance="n1"}'
        values: 0 1 1 0x7 1x20
      - series: 'labeljoin_aggregate_lag_cuts{instance="n1"}'
        values: 0 900 300 2x7 500x20
    alert_rule_test:
      - {alertname: LabeljoinAggregatesMissing, eval_time: 5m, exp_alerts: []}
      - {alertname: LabeljoinAggregateCopyUnsynced, eval_time: 12m, exp_alerts: []}
      - {alertname: LabeljoinAggregatesBehind, eval_time: 12m, exp_alerts: []}
      - alertname: LabeljoinAggregatesMissing
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Over 1% of aggregates are missing, so scores are less accurate. Check for copies that are down or not in sync.
      - alertname: LabeljoinAggregateCopyUnsynced
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "n1"}
            exp_annotations:
              summary: A copy of the aggregates on n1 does not answer. Another failure makes values missing.
      - alertname: LabeljoinAggregatesBehind
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "n1"}
            exp_annotations:
              summary: The aggregates on n1 are over 240 cuts behind the join, so fraud counts are late.
  - name: One failed load is quiet
    interval: 1m
    input_series:
      - series: 'labeljoin_model_load_failures_total{instance="n1"}'
        values: 0+5x30
      - series: 'labeljoin_model_load_failures_total{instance="n2"}'
        values: 0 1x29
    alert_rule_test:
      - {alertname: LabeljoinModelLoadFailing, eval_time: 9m, exp_alerts: []}
      - alertname: LabeljoinModelLoadFailing
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "n1"}
            exp_annotations:
              summary: n1 cannot load a published model, and serves an older one.
  - name: Other jobs are ignored
    interval: 1m
    input_series:
      - series: 'up{job="labeljoin", instance="n1"}'
        values: 1 0x9
      - series: 'up{job="other", instance="x"}'
        values: 0x10
    alert_rule_test:
      - {alertname: LabeljoinNodeDown, eval_time: 2m, exp_alerts: []}
      - alertname: LabeljoinNodeDown
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "n1", job: "labeljoin"}
            exp_annotations:
              summary: n1 does not answer.
  - name: One old view is quiet, and a coordinator without a view hides nothing
    interval: 1m
    input_series:
      - series: 'labeljoin_under_replicated{instance="n1"}'
        values: 0x20 4x30
      - series: 'labeljoin_under_replicated{instance="n2"}'
        values: 4x51
      - series: 'labeljoin_under_replicated{instance="n3"}'
        values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN
    alert_rule_test:
      - {alertname: LabeljoinUnderReplicated, eval_time: 20m, exp_alerts: []}
      - alertname: LabeljoinUnderReplicated
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: Some data has too few copies. Restore the missing nodes, and touch no other zone until then.
  - name: A disk that fills fires below 15% free
    interval: 1m
    input_series:
      - series: 'labeljoin_disk_free_bytes{instance="n1"}'
        values: 30-1x30
      - series: 'labeljoin_disk_size_bytes{instance="n1"}'
        values: 100x30
    alert_rule_test:
      - {alertname: LabeljoinDiskFilling, eval_time: 15m, exp_alerts: []}
      - alertname: LabeljoinDiskFilling
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: page, instance: "n1"}
            exp_annotations:
              summary: The disk of n1 is over 85% full.
  - name: One corrupt file fires
    interval: 1m
    input_series:
      - series: 'labeljoin_corrupt_files_total{instance="n1"}'
        values: 0x5 1x5
    alert_rule_test:
      - {alertname: LabeljoinCorruptFiles, eval_time: 5m, exp_alerts: []}
      - alertname: LabeljoinCorruptFiles
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "n1"}
            exp_annotations:
              summary: A file on n1 failed its checksum. Check that disk.
  - name: A certificate with under 30 days left fires
    interval: 1m
    input_series:
      - series: 'labeljoin_certificate_remaining_seconds{instance="n1"}'
        values: 2592120-60x5
    alert_rule_test:
      - {alertname: LabeljoinCertificateExpiring, eval_time: 1m, exp_alerts: []}
      - alertname: LabeljoinCertificateExpiring
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: ticket, instance: "n1"}
            exp_annotations:
              summary: The certificate of n1 or its authority expires within 30 days. Run labeljoin certificates renew.
  - name: A bucket that fails for five minutes fires
    interval: 1m
    input_series:
      - series: 'labeljoin_cold_storage_failing{instance="n1"}'
        values: 1 0 1x10
    alert_rule_test:
      - {alertname: LabeljoinColdStorageFailing, eval_time: 6m, exp_alerts: []}
      - alertname: LabeljoinColdStorageFailing
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: page, instance: "n1"}
            exp_annotations:
              summary: n1 cannot use the bucket, or finds objects missing. The status says why.
  - name: One current coordinator is enough
    interval: 1m
    input_series:
      - series: 'labeljoin_cut_age_seconds{instance="n1"}'
        values: 1x10 60+60x10
      - series: 'labeljoin_cut_age_seconds{instance="n2"}'
        values: 0+60x21
    alert_rule_test:
      - {alertname: LabeljoinCutsStalled, eval_time: 10m, exp_alerts: []}
      - alertname: LabeljoinCutsStalled
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No coordinator knows a cut of the last minute. Scoring continues, but the log grows and nothing is joined.
  - name: The loss of every coordinator fires
    interval: 1m
    input_series:
      - series: 'labeljoin_cut_age_seconds{instance="n1"}'
        values: 1x5 stale
    alert_rule_test:
      - {alertname: LabeljoinCutsStalled, eval_time: 5m, exp_alerts: []}
      - alertname: LabeljoinCutsStalled
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: No coordinator knows a cut of the last minute. Scoring continues, but the log grows and nothing is joined.
  - name: A stopped join fires
    interval: 1m
    input_series:
      - series: 'labeljoin_join_lag_cuts{instance="n1"}'
        values: 2x15 240+240x20
    alert_rule_test:
      - {alertname: LabeljoinJoinBehind, eval_time: 15m, exp_alerts: []}
      - alertname: LabeljoinJoinBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: The join is over 240 cuts behind, and the scorers' logs grow until it catches up.
  - name: Only the paused partition fires
    interval: 1m
    input_series:
      - series: 'labeljoin_watermark_lag_seconds{instance="n1", source="issuer", partition="0"}'
        values: 30x60
      - series: 'labeljoin_watermark_lag_seconds{instance="n1", source="issuer", partition="1"}'
        values: 21000+60x60
    alert_rule_test:
      - {alertname: LabeljoinWatermarkBehind, eval_time: 20m, exp_alerts: []}
      - alertname: LabeljoinWatermarkBehind
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: ticket, source: "issuer", partition: "1"}
            exp_annotations:
              summary: The watermark of issuer partition 1 is missing or over 6 hours old.
  - name: A window without a first frontier is quiet
    interval: 1m
    input_series:
      - series: 'labeljoin_frontier_lag_seconds{instance="n1", window="7d"}'
        values: 86100+60x60
      - series: 'labeljoin_frontier_lag_seconds{instance="n1", window="60d"}'
        values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN
    alert_rule_test:
      - {alertname: LabeljoinFrontierBehind, eval_time: 15m, exp_alerts: []}
      - alertname: LabeljoinFrontierBehind
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: ticket, window: "7d"}
            exp_annotations:
              summary: The examples of window 7d are over a day late. The status page names the feed.
  - name: One scorer with an old model fires
    interval: 1m
    input_series:
      - series: 'labeljoin_served_model_age_seconds{instance="n1"}'
        values: 0+60x140
      - series: 'labeljoin_served_model_age_seconds{instance="n2"}'
        values: 300x140
    alert_rule_test:
      - {alertname: LabeljoinModelOld, eval_time: 2h, exp_alerts: []}
      - alertname: LabeljoinModelOld
        eval_time: 2h10m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A scorer serves a model that is over 2 hours old. The status page says what training waits for.
  - name: A pinned model may be old
    interval: 1m
    input_series:
      - series: 'labeljoin_served_model_age_seconds{instance="n1"}'
        values: 0+60x140
      - series: 'labeljoin_model_pinned{instance="n1"}'
        values: 1x140
    alert_rule_test:
      - {alertname: LabeljoinModelOld, eval_time: 2h10m, exp_alerts: []}
  - name: The prior fires after 6 hours
    interval: 1m
    input_series:
      - series: 'labeljoin_served_model_version{instance="n1"}'
        values: 0x400
    alert_rule_test:
      - {alertname: LabeljoinNoModel, eval_time: 5h, exp_alerts: []}
      - alertname: LabeljoinNoModel
        eval_time: 6h10m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: No model has been published, so every score is the prior.
  - name: One refused round is quiet
    interval: 1m
    input_series:
      - series: 'labeljoin_training_refused{instance="n1"}'
        values: 1x15 0x40 1x60
    alert_rule_test:
      - {alertname: LabeljoinTrainingRefused, eval_time: 50m, exp_alerts: []}
      - alertname: LabeljoinTrainingRefused
        eval_time: 1h50m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: New models are held or refused. See refusal_reason in the status.
  - name: A held partition fires with its offset
    interval: 1m
    input_series:
      - {series: 'labeljoin_watermarks_held{instance="n1", source="issuer"}', values: 0x4 1x10}
      - {series: 'labeljoin_held_partition{instance="n1", source="issuer"}', values: _x5 3x10}
      - {series: 'labeljoin_held_offset{instance="n1", source="issuer"}', values: _x5 123456789x10}
    alert_rule_test:
      - {alertname: LabeljoinPartitionHeld, eval_time: 4m, exp_alerts: []}
      - alertname: LabeljoinPartitionHeld
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: ticket, source: issuer}
            exp_annotations:
              summary: A rejected message holds the watermark of issuer partition 3 at offset 123456789. Send the rejected labels again, then run labeljoin sources resume issuer.
  - name: A degraded feed fires
    interval: 1m
    input_series:
      - series: 'labeljoin_degraded_feeds{instance="n1"}'
        values: 0x50 1x60
    alert_rule_test:
      - {alertname: LabeljoinFeedDegraded, eval_time: 50m, exp_alerts: []}
      - alertname: LabeljoinFeedDegraded
        eval_time: 1h45m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: A label source loses labels, matches no payment or has changed its delays. See training_warnings in the status.
  - name: A doubled observed rate fires
    interval: 1m
    input_series:
      - series: 'labeljoin_predicted_fraud_rate{instance="n1"}'
        values: 0.001x300
      - series: 'labeljoin_observed_fraud_rate{instance="n1"}'
        values: 0.0012x150 0.002x150
    alert_rule_test:
      - {alertname: LabeljoinFraudRateMismatch, eval_time: 2h30m, exp_alerts: []}
      - alertname: LabeljoinFraudRateMismatch
        eval_time: 4h50m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The predicted and the observed fraud rate differ by over a factor of 1.5.
  - name: A source whose labels stop matching fires
    interval: 1m
    input_series:
      - series: 'labeljoin_label_match_rate{instance="n1",source="issuer"}'
        values: 0.97x50 0.1x100
      - series: 'labeljoin_label_match_rate{instance="n1",source="customer"}'
        values: 0.97x150
    alert_rule_test:
      - {alertname: LabeljoinLabelsUnmatched, eval_time: 50m, exp_alerts: []}
      - alertname: LabeljoinLabelsUnmatched
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: ticket, source: issuer}
            exp_annotations:
              summary: Many labels of issuer match no payment. Run labeljoin labels held, and check their ids.
  - name: A corrected level fires
    interval: 1m
    input_series:
      - series: 'labeljoin_level_held{instance="n1"}'
        values: 0x50 1x150
    alert_rule_test:
      - {alertname: LabeljoinLevelHeld, eval_time: 2h, exp_alerts: []}
      - alertname: LabeljoinLevelHeld
        eval_time: 3h
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: The gate corrects the fraud rate of new models, since the label counts do not support it. See training_warnings in the status.
  - name: A changed feature fires by name, whatever a former trainer reports
    interval: 1m
    input_series:
      - series: 'labeljoin_feature_changed{instance="n1",feature="device_risk"}'
        values: 0x110
      - series: 'labeljoin_feature_changed{instance="n2",feature="device_risk"}'
        values: 0x50 1x60
      - series: 'labeljoin_feature_changed{instance="n2",feature="amount"}'
        values: 0x50 1x5 0x55
    alert_rule_test:
      - {alertname: LabeljoinFeatureChanged, eval_time: 1h, exp_alerts: []}
      - alertname: LabeljoinFeatureChanged
        eval_time: 1h15m
        exp_alerts:
          - exp_labels: {severity: ticket, feature: device_risk}
            exp_annotations:
              summary: The feature device_risk is missing more than usual, or its values have drifted. Run labeljoin features stats.
  - name: Missing declined labels fire
    interval: 1m
    input_series:
      - series: 'labeljoin_declined_labels_missing{instance="n1"}'
        values: 0x50 1x60
    alert_rule_test:
      - {alertname: LabeljoinDeclinedLabelsMissing, eval_time: 50m, exp_alerts: []}
      - alertname: LabeljoinDeclinedLabelsMissing
        eval_time: 1h45m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations:
              summary: Payments with high scores get no labels. Send a declined label for each declined payment.
