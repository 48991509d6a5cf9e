# velocity-4: a lagging copy served an erased card's count and sum

- **Found by** a model tester. With one scorer cut off from the joiners, a card of 300 payments was erased, and that scorer kept answering 300.
- **Cause.** The erasure made the key small on the current copies, which then answered with rows. `AnswerMerger` preferred the lagging copy's values to those. It is the cause of [network-1](network-1-lagging-copy-outvotes-newer.md).
- **Fix.** The copy with the newer cut decides.
- **Same mistake.** A copy that is built after the purge has no tombstones, so a lagging copy brought back a small key's erased rows. The merger now ignores a row of the join that the newer copy lacks, although it has applied that row's cut.
  A row that the lagging copy has only from a scorer names no cut, and still counts in that case until the copy reaches the join.
- **Test.** `TwoCopiesTest.aCopyThatLagsAnErasureDoesNotOverrideANewerOne` gave 300 before, and `aLaggingCopyAddsOnlyRowsThatARebuiltOneMayLack` failed too.
- **Cost.** None.
