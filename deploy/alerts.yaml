# Prometheus alert rules for one cluster on the wall clock, scraped as job "labeljoin".
# Each coordinator exports its own view of the cluster. One that is cut off has an old view, so the
# rules take the minimum, which is the newest. docs/monitoring.md has the assumptions.
groups:
  - name: labeljoin-scoring
    rules:
      - alert: LabeljoinScoresRefused
        expr: |
          sum(rate(labeljoin_score_failures_total[2m]) + rate(labeljoin_score_shed_total[2m]))
            > 0.001 * sum(rate(labeljoin_scores_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Over 0.1% of scoring requests fail or are shed. Check for lost zones, full disks and overload.
      - alert: LabeljoinScoringSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(labeljoin_score_duration_seconds_bucket[2m]))) > 0.025
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The p99 on {{ $labels.instance }} is over 25 ms. Check its CPU and fsync time.
      - alert: LabeljoinModelLoadFailing
        expr: rate(labeljoin_model_load_failures_total[5m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot load a published model, and serves an older one."
      - alert: LabeljoinAggregatesMissing
        expr: sum(rate(labeljoin_aggregate_unanswered_reads_total[2m])) > 0.01 * sum(rate(labeljoin_aggregate_reads_total[2m]))
        for: 3m
        labels: {severity: page}
        annotations:
          summary: Over 1% of aggregates are missing, so scores are less accurate. Check for copies that are down or not in sync.
      - alert: LabeljoinAggregateCopyUnsynced
        expr: labeljoin_aggregate_unsynced_copies > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A copy of the aggregates on {{ $labels.instance }} does not answer. Another failure makes values missing.
      - alert: LabeljoinAggregatesBehind
        expr: labeljoin_aggregate_lag_cuts > 240
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The aggregates on {{ $labels.instance }} are over 240 cuts behind the join, so fraud counts are late.

  - name: labeljoin-durability
    rules:
      - alert: LabeljoinNodeDown
        expr: up{job="labeljoin"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: LabeljoinUnderReplicated
        expr: min(labeljoin_under_replicated) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: Some data has too few copies. Restore the missing nodes, and touch no other zone until then.
      - alert: LabeljoinDiskFilling
        expr: labeljoin_disk_free_bytes / labeljoin_disk_size_bytes < 0.15 or labeljoin_log_disk_free_bytes / labeljoin_log_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The disk of {{ $labels.instance }} is over 85% full.
      - alert: LabeljoinCorruptFiles
        expr: increase(labeljoin_corrupt_files_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: A file on {{ $labels.instance }} failed its checksum. Check that disk.
      - alert: LabeljoinCertificateExpiring
        expr: labeljoin_certificate_remaining_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} or its authority expires within 30 days. Run labeljoin certificates renew.
      - alert: LabeljoinColdStorageFailing
        expr: labeljoin_cold_storage_failing > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use the bucket, or finds objects missing. The status says why."

  - name: labeljoin-progress
    rules:
      - alert: LabeljoinCutsStalled
        expr: absent(labeljoin_cut_age_seconds < 60)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No coordinator knows a cut of the last minute. Scoring continues, but the log grows and nothing is joined.
      - alert: LabeljoinJoinBehind
        expr: min(labeljoin_join_lag_cuts) > 240
        for: 10m
        labels: {severity: page}
        annotations:
          summary: The join is over 240 cuts behind, and the scorers' logs grow until it catches up.
      - alert: LabeljoinWatermarkBehind
        expr: min by (source, partition) (labeljoin_watermark_lag_seconds) > 6 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The watermark of {{ $labels.source }} partition {{ $labels.partition }} is missing or over 6 hours old.
      - alert: LabeljoinLabelsRejected
        expr: max by (source) (delta(labeljoin_rejected_messages[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Messages of {{ $labels.source }} were rejected. Its dead-letter topic has them, with the reason.
      - alert: LabeljoinPartitionHeld
        expr: max by (source) (labeljoin_watermarks_held) > 0
        labels: {severity: ticket}
        annotations:
          summary: >-
            A rejected message holds the watermark of {{ $labels.source }}
            {{- with printf "labeljoin_held_partition{source='%s'} >= 0" $labels.source | query }} partition {{ . | first | value }}{{ end }}
            {{- with printf "labeljoin_held_offset{source='%s'} >= 0" $labels.source | query }} at offset {{ . | first | value | printf "%.0f" }}{{ end }}.
            Send the rejected labels again, then run labeljoin sources resume {{ $labels.source }}.
      - alert: LabeljoinFrontierBehind
        expr: min by (window) (labeljoin_frontier_lag_seconds) > 24 * 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The examples of window {{ $labels.window }} are over a day late. The status page names the feed.

  - name: labeljoin-model
    rules:
      - alert: LabeljoinModelOld
        expr: max(labeljoin_served_model_age_seconds) > 2 * 3600 unless max(labeljoin_model_pinned) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A scorer serves a model that is over 2 hours old. The status page says what training waits for.
      - alert: LabeljoinNoModel
        expr: max(labeljoin_served_model_version) == 0
        for: 6h
        labels: {severity: ticket}
        annotations:
          summary: No model has been published, so every score is the prior.
      - alert: LabeljoinTrainingRefused
        expr: min(labeljoin_training_refused) == 1
        for: 45m
        labels: {severity: ticket}
        annotations:
          summary: New models are held or refused. See refusal_reason in the status.
      - alert: LabeljoinFeedDegraded
        expr: min(labeljoin_degraded_feeds) > 0
        for: 45m
        labels: {severity: ticket}
        annotations:
          summary: A label source loses labels, matches no payment or has changed its delays. See training_warnings in the status.
      - alert: LabeljoinFraudRateMismatch
        expr: exp(abs(ln(avg(labeljoin_predicted_fraud_rate >= 0) / avg(labeljoin_observed_fraud_rate >= 0)))) > 1.5
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: The predicted and the observed fraud rate differ by over a factor of 1.5.
      - alert: LabeljoinLabelsUnmatched
        expr: |
          max by (source) (labeljoin_label_match_rate) < 0.5
            or max by (source) (labeljoin_label_match_rate) < 0.8 * max by (source) (labeljoin_label_match_rate offset 7d)
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: Many labels of {{ $labels.source }} match no payment. Run labeljoin labels held, and check their ids.
      - alert: LabeljoinLevelHeld
        expr: min(labeljoin_level_held) > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: The gate corrects the fraud rate of new models, since the label counts do not support it. See training_warnings in the status.
      - alert: LabeljoinDeclinedLabelsMissing
        expr: min(labeljoin_declined_labels_missing) > 0
        for: 45m
        labels: {severity: ticket}
        annotations:
          summary: Payments with high scores get no labels. Send a declined label for each declined payment.
      - alert: LabeljoinFeatureChanged
        expr: max by (feature) (labeljoin_feature_changed) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The feature {{ $labels.feature }} is missing more than usual, or its values have drifted. Run labeljoin features stats.
      - alert: LabeljoinServedScoresMoved
        expr: |
          exp(abs(ln(
            sum(rate(labeljoin_served_score_sum[6h])) / sum(rate(labeljoin_served_score_count[6h]))
              / (sum(rate(labeljoin_served_score_sum[6h] offset 7d)) / sum(rate(labeljoin_served_score_count[6h] offset 7d)))
          ))) > 1.5
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The mean served score differs from that of a week ago by over a factor of 1.5. Look for an attack, or a changed feed or feature.
