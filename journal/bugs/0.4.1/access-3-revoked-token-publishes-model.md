# access-3: a call in progress outlived its token

- **Found by** a model tester, who paused the joiners during an import and a look-up.
- **Symptom.** After the revocation had returned, the model was published and the look-up returned its payment.
- **Cause.** The token was checked only before the handler, and between the chunks of a stream.
- **Fix.** `AccessCheck` confirms it again before any read's reply, and before a batch of labels, aliases or imported payments is logged. A command carries the token's hash, and the controller [checks it where it commits](../../decisions/operator-commands.md).
- **Rejected, by reasoning.** Checking before every reply would answer 401 to a write that was stored, although a 4xx promises the opposite. A second check on the scorer alone would leave the time until the commit.
- **Tests.** `CallAccessTest.noReadThatWaitedAcrossTheRevocationIsAnswered`, `aBatchThatWaitedAcrossTheRevocationIsNotLogged` and `everyCommandPassesItsDeadlineAndTokenToTheController`; `CommandRulesTest`.
- **Cost.** None for scoring, whose code is unchanged. A scorer without a lease asks its peers again before a reply or chunk, and fails the read if no other zone answers. `TimedCommand` and `PublishChosen` have `tokenHash`, which 0.4.0 ignores.
