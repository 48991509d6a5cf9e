# gate-21: with a longest window of a few hours, the nowcast was 1 and models were refused

- **Found by** a model, in a simulator test of role failures whose honest traffic got `unsupported_move`. It showed in 5 of 24 seeds, on the third day.
- **Cause.** The labels of a day's last payments have a delay of one day. The prior has no share there, and `Development` divided by that share.
- **Fix.** Without such a share it uses the scale of all delays.
- **Test.** `YoungGateTest.aLongestWindowOfAFewHoursGivesTheFraudRate`.
- **Cost.** None.
