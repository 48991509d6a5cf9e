# Remove `clock` to run on the wall clock. At speed 720 a day lasts 2 minutes.
clock: {origin: 2026-01-01T00:00:00Z, speed: 720}
features:
  - {name: amount, type: float32}
  - {name: country, type: string}
  - {name: card_id, type: string, log_only: true}
# Computed by the cluster for each payment. docs/aggregates.md has a larger set.
aggregates:
  - {name: card_count_1h, key: card_id, function: count, window: 1h}
  - {name: card_amount_ratio_30d, key: card_id, function: ratio_to_mean, feature: amount, window: 30d}
  - {name: merchant_fraud_count_7d, key: merchant_id, function: fraud_count, window: 7d}
label_sources:
  # Send `declined` here for each payment that you stop. Otherwise it trains as legitimate.
  - {name: decision, partitions: 1}
  - {name: customer, partitions: 1}
  - {name: issuer, partitions: 1, min_delay: 6h}
  - {name: chargeback, partitions: 1, min_delay: 3d}
windows: [1h, 1d, 7d, 30d, 60d]
retention: 180d
dedupe_window: 24h
training: {interval: 15m, completeness_threshold: 0.98}
