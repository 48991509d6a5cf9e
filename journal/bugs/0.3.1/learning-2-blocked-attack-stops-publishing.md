# learning-2: a blocked attack on most payments stopped publishing

- **Found by** an independent tester, which is a model.
- **Symptom.** An attack that was learned and declined grew to 60% of the payments. Every candidate was refused as `unsupported_move`, also after `models resume`.
- **Cause.** Declined payments get no fraud labels, but three checks counted them. `LevelMove` took their move for the median, so all others seemed to have fallen. It also took the rise for too wide to be an attack.
  `LevelBound` compared their scores with the labels per payment.
- **Fix.** `LevelMove` leaves a payment out of both if it was declined with a served score of over three times the anchor's. `LevelBound` uses the approved payments. The tester's script passes.
- **Failed attempt.** Removing those payments from the whole sample. After an added feature, the remaining payments are the safe ones, and the gate raised them: 2.92 times their fraud rate, against 1.15 (`CalendarRun`, `21:HISTORY,DECLINES,FEATURE_ADDED,SURGE`).
- **Tests.** `PublicationGateTest`: `publishesWhileABlockedAttackHasMostOfThePayments`, `boundsTheLevelByTheApprovedPaymentsAlone`.
- **Cost.** None known.
