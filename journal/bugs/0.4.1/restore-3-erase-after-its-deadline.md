# restore-3: a paused scorer ran `erase` after its deadline

- **Found by** a model tester, with a scorer that was paused before it read the request.
- **Symptom.** The command completed on another scorer. The first one later started a second job, which erased 10 of 10 payments that came after the command.
- **Cause.** The erasure's and the quarantine's routes were outside the scorer's check of the deadline. They, `clock confirm`, `nodes confirm` and `cold-storage enable` did not pass it on. Other commands were checked before a wait, and not after it.
- **Fix.** Every call below `/v1/admin` is checked on the scorer, and every command again [where it is committed](../../decisions/operator-commands.md), which also has the rejected options.
  A request that gets no reply may arrive within its deadline and after its repetition, so the command line now waits for that deadline first.
- **Tests.** `CommandRulesTest.noCommandActsAfterItsDeadlineOrRevocation` and `noCommandActsAfterADeadlineOrRevocationDuringItsWait`, `CallAccessTest.noCallBelowAdminStartsAfterItsDeadline`, `CommandRetryTest`.
- **Cost.** One more metadata commit for a command. After a lost connection the command line waits up to 10 s, 40 s for a rollback or pin, or 2 minutes for an import or promotion. A model whose staging outlasts the deadline is not published. Eight commands have a guarded endpoint from protocol version 6.
