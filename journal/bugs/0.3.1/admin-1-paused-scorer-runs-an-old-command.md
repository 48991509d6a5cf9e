# admin-1: a paused scorer ran an old command after later ones

- **Found by** an independent tester, which is a model.
- **Symptom.** `models resume` timed out on a paused scorer and succeeded on the next. When the first scorer resumed, it ran its copy, which undid a later rollback.
- **Cause.** A command had no deadline, so a scorer ran it whenever it read it.
- **Fix.** `OperatorClient` reads the scorer's `now`, and sends each command with a `deadline` a third of its timeout later. The scorer starts no command after that.
- **Not covered.** A pause after the scorer has checked the deadline, which is admin-9.
- **Test.** `DelayedCommandTest`.
- **Cost.** One status call per command.
