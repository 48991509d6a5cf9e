# feed-1: false `declined` labels raised the scores 2.4 times

- **Found by** the scenario `feed-declined` of `checks`, which a model wrote. A feed labels 60% of the approved payments `declined`, and their frauds are still reported.
- **Cause.** That of [workflow-2](workflow-2-confirmed-declines-skew-training.md): the legitimate payments were left out, and the frauds kept. The gate divided all labels by the approved payments' exposure, and agreed.
- **Fix.** The same. The frauds of stopped payments are left out too, and the gate attributes their labels to those payments.
- **Tests.** `HiddenLabelsTest.falseDeclinesDoNotRaiseTheScores`. In the matrix the ratio was up to 2.60, and is now 0.96 to 1.19. `feed-declined` passes with its original bounds, at 0.93 to 1.12 from day 18 on.
- **Cost.** None measured.
