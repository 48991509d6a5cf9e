# workflow-4: `cold_start` stayed after an import of chargebacks

- **Found by** a model that tested 0.4.0, with 791 imported frauds older than 60 days, none of them reported within a day.
- **Cause.** A step between two windows had history only if 20 frauds had been reported within it.
- **Fix.** It has history once 20 frauds are old enough to have completed it, as the warning says. The learner's models of a step still need 20 labels in it, so no score changes.
- **Tests.** `ColdStartTest.historyOfChargebacksAloneEndsTheColdStart`, which was expected to fail, and a shorter history that names only the open steps.
- **Cost.** None.
