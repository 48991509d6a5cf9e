# gate-23: a pilot after an import scales a calibrated model (open)

- **Found by** a model, in the last run of the [matrix](../../decisions/gate-calibration.md) for 0.4.1. In seed 5014 the gate took 10 days beyond a factor of 1.25. On day 15 it served 1.70 of the fraud rate, and the learner had 0.98.
- **Likely cause,** not confirmed. `TrafficMix.computeStepVariance` counts the sampling noise of 60 payments' exposure as a possible step of the level, so a few labels move the nowcast.
- **Tried.** Nothing, for lack of time.
- **Test.** `CalendarTrafficTest.aPilotAfterAnImportDoesNotScaleACalibratedModel` is expected to fail.
