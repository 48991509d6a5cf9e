# seals-1: a version that scorers had served was postponed (open)

- **Found by** a model developer, with `bin/simulate 7000039 1` at the commit "Record the matrix's results on the final gate". It is the only failure among seeds 7,000,000 to 7,000,599 at 5259d5a8. Any change of the scheduling may hide it.
- **Symptom.** The audit's version rule fails for 99 replies. Version 1 scored event times from 00:47, and its final manifest is effective from 02:44. One request got version 1, and its retry version 0.
- **Trigger.** n2 is cut off. n1 returns on an older disk and reaches only n2, and becomes the controller. n3 and two added scorers are on the other side.
- **Cause, by reading and not confirmed.** `VersionPublisher.keepOrPostpone` postpones a version once one scorer in each of two zones lacks it. With several scorers in a zone, two others may be serving it.
- **Option, not built.** Count a zone only if all of its scorers have answered.
- **Test.** None yet.
