# restore-2: a second replacement at one address did nothing, and reported success

- **Found by** a model tester, with a node that keeps its host name.
- **Symptom.** Exit code 0, the same private key, and the old machine still ran.
- **Cause.** Any call with the current address of a replaced node counted as a repetition.
- **Fix.** The controller stores whether a generation has sent a heartbeat. Until it has, the call is a repetition. Afterwards it gets 400, with the number to pass as `generation`. A call that names it retires exactly that machine, and may be repeated.
- **Rejected, by reasoning.** The command could read the generation itself. But 0.4.0 documents that a repetition changes nothing, and a script that is run again would then retire a healthy machine.
- **Test.** `MembershipTest.aMachineThatHasStartedIsReplacedAtItsAddressOnlyByItsGeneration`.
- **Cost.** A repetition after the new machine's start fails instead of succeeding. A stored member has `hasStarted`, which 0.4.0 ignores. `generation` gets 409 until `upgrade finalize`.
