# Converts Adyen's webhooks to labels. Send each payment's PSP reference as an alias of its request id.
# In the webhook's risk settings, enable the dispute's pspReference and the originalReference for reversals.
items: /notificationItems
alias: /NotificationRequestItem/originalReference
label_id: /NotificationRequestItem/pspReference
label_time: /NotificationRequestItem/eventDate
rules:
  - when:
      /NotificationRequestItem/eventCode: &chargebacks [NOTIFICATION_OF_CHARGEBACK, CHARGEBACK, SECOND_CHARGEBACK, PREARBITRATION_LOST, SCHEME_ARBITRATION_LOST]
      # Visa's and Mastercard's codes for fraud. Add those of your other schemes.
      /NotificationRequestItem/additionalData/chargebackReasonCode: &fraud_codes ["10.1", "10.2", "10.3", "10.4", "10.5", "4837", "4840", "4849", "4863", "4870", "4871"]
    label: fraud
  # The merchant has won, so the label of the next source applies.
  - when:
      /NotificationRequestItem/eventCode: &reversals [CHARGEBACK_REVERSED, PREARBITRATION_WON, SCHEME_ARBITRATION_WON, ISSUER_RESPONSE_TIMEFRAME_EXPIRED]
      /NotificationRequestItem/additionalData/chargebackReasonCode: *fraud_codes
    label: withdrawn
  # Without a reason code, fraud would be skipped unnoticed.
  - when:
      /NotificationRequestItem/eventCode: *chargebacks
      /NotificationRequestItem/additionalData/chargebackReasonCode: null
    label: reject
  - when:
      /NotificationRequestItem/eventCode: *reversals
      /NotificationRequestItem/additionalData/chargebackReasonCode: null
    label: reject
  - when: {/NotificationRequestItem/eventCode: "*"}
    label: skip
