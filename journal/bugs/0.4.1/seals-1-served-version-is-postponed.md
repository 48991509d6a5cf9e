# seals-1: a version that scorers had served was postponed

- **Found by** a model developer, with `bin/simulate 7000039 1` at 5259d5a8. It was the only failure among seeds 7,000,000 to 7,000,599.
- **Symptom.** Version 1 scored event times from 00:47, and its final manifest was effective from 02:44. One request got version 1, and its retry version 0.
- **Trigger.** The controller changes just after an announcement, and its successor reaches one scorer in each of two zones, but not the replica group that has the version.
- **Cause.** `VersionPublisher.keepOrPostpone` let one scorer's answer speak for its zone. `SchemaRecovery` undid a policy or a retirement by the same mistake.

## Fix

Both now use `DeliveryPoll`. A change is withdrawn only if no scorer that answers has it, and no replica group has two silent members, who could have logged a record with it.
Otherwise a version waits, with the reason `publishing_quorum_missing`. A policy or retirement is kept, since the term cannot start until that is decided, and only a term can remove a dead scorer.

| Option, by reasoning | Verdict |
|---|---|
| Count a zone only if all of its scorers have answered | One dead scorer in each of two zones, which is normal on 300 machines, would stop publishing |
| Keep the version's time whenever it is uncertain | After a staggered restart, every scorer would have served the parent past that time, as in [K14](../0.3.1/K14-version-announced-late.md) |

- **Tests.** `DeliveryScenarioTest.aChangeThatASeparatedGroupServesKeepsItsTime`, for a version and a policy, and `DeliveryPollTest` on 2,000 generated layouts. Both fail without the rule.
- **Cost.** If the controller fails during an announcement while two members of one group are away, no version is published until one returns. Flushes wait then too.
