# `observed_fraud_rate` was weeks old (user-6)

Found by an independent tester, which is a model. Eleven days after a risky merchant left, it was twice the true rate.

**Cause.** Old rows have far more exposure than new ones, so they dominated the weighted ratio.

**Fix.** It is now the rate that the fit, which is calibrated to the labels, gives the newest day's payments. In the script it is 0.94 to 1.06 of the predicted rate.

**Test.** `LearnerTest.reportsTheFraudRateOfTheNewestDay`.

**Cost.** It shares the fit's errors. It differs from the served rate under a hold, a correction or a pin.
