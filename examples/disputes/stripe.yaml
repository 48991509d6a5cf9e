# Converts Stripe's webhook events to labels. Send each charge id as an alias of its request id.
alias: /data/object/charge
label_id: /data/object/id
label_time: /created
time_format: epoch_seconds
rules:
  # The merchant has won, so the label of the next source applies.
  - when:
      /type: charge.dispute.closed
      /data/object/reason: fraudulent
      /data/object/status: won
    label: withdrawn
  - when:
      /type: [charge.dispute.created, charge.dispute.closed]
      /data/object/reason: fraudulent
    label: fraud
  # Other disputes and other events say nothing about fraud.
  - when: {/type: "*"}
    label: skip
