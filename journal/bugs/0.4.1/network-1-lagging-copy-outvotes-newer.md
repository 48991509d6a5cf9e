# network-1: a copy that lagged an import overrode a current one

- **Found by** the audit of `bench --workload network`, in 2 of 18 full-size runs without a fault. A model read the cause.
- **Symptom.** One merchant had a `merchant_count_30d` of 268 in place of 279, and a `merchant_count_1d` of 2 in place of 13.
- **Evidence.** Regenerating seed 998314920786 gave merchant 14345. The payment was its 280th, 11.8 s after the first live one. The served sum and maximum are those of its two live payments,
  so the value lacked exactly its last 11 imported rows: at least the last 2.5 million of the 80 million past payments. That is a copy which had not finished the import. No row was lost.
- **Cause.** An import returns once two of three copies have applied it, and relies on the answer with the newer cut winning. `AnswerMerger` preferred the *values* of a large key to the *rows* of a list, whichever copy was newer.
  A list stays a list beyond 256 rows until a read or a merge finds it too long, which takes about 290 rows of this workload. So the newer copy answered 279 rows, the older one had a tree of 268, and the tree won.
- **Why it needed the full size.** One copy must still be seconds behind when the live traffic starts, a call must be hedged to it, and the key must have 257 to 290 rows. Small histories leave no copy behind.
- **Fix.** The older copy's values are used only if the newer copy omits its answer. The key has been large, so the newer copy's rows suffice alone. [velocity-4](velocity-4-lagging-copy-serves-erased-key.md) has the same cause.
- **Wrong guesses.** Rows lost where a list becomes a tree, by a cold read or a merge. The missing rows end near the dedupe window's reach, which suggested the positions of ids. Reading found no such path, and the index's property test already has cold reads.
- **Reproduction.** On nine processes of 0.4.0: six merchants get 268 old payments, which one scorer's copy reads as trees. That scorer is cut off from the joiners, and 11 more follow. Three of six replies had 268 in place of 279.
- **Tests.** `TwoCopiesTest.aCopyThatLagsAnImportDoesNotOverrideTheListOfANewerOne` gave 268 before, and `theNewerCutDecidesWhicheverFormEachCopyHas` generates such pairs.
  `bench` now audits every payment whose key has 224 to 320 rows, and its last line lists the `violations` with time, key and row count.
- **Cost.** None in formats or availability. The audit regenerates the run three more times.
