# Converts Stripe's webhook events to labels. Send each charge id as an alias of its request id.
alias: /data/object/charge
label_id: /data/object/id
label_time: /created
time_format: epoch_seconds
rules:
  # The merchant has won, or an inquiry has ended without a chargeback, so the label of the next
  # source applies. The reason may have changed meanwhile. The revision orders events of one second.
  - when:
      /type: charge.dispute.closed
      /data/object/status: [won, warning_closed]
    label: withdrawn
    revision: 1
  - when:
      /type: charge.dispute.closed
      /data/object/reason: fraudulent
    label: fraud
    revision: 1
  - when:
      /type: charge.dispute.created
      /data/object/reason: fraudulent
    label: fraud
  # Other disputes and other events say nothing about fraud.
  - when: {/type: "*"}
    label: skip
