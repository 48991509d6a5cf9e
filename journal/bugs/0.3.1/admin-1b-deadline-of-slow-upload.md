# admin-1b: `models import` failed on a slow link

- **Found by** a model, by reading. It was not run on a slow link.
- **Cause.** The deadline of admin-1 ran from before the upload, so a file that took over 40 s got 503 on every scorer. Release 0.3.0 allowed 120 s. Nothing was changed, so no answer was wrong.
- **Fix.** `OperatorClient.postBytes` extends the deadline by the body's time at 1 Mbit/s, and the timeout with it.
- **Test.** `DelayedCommandTest.theDeadlineAllowsForAnUploadAtOneMegabitPerSecond`, which failed before.
- **Cost.** With a file of 16 MiB, a paused scorer is given up after 9 minutes instead of 2.
