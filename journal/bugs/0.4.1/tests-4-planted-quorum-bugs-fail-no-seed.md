# tests-4: two planted bugs in the aggregates' quorum failed no seed

- **Found by** the model that [checked the store of 0.4.0](../../runs/check-0.4-aggregate-store.md#the-quorum). The scorer ignores the positions of two coverages; or a copy reports a position before it has that position's batches.
- **Causes.** `AggregateQuorumTest` only dropped requests, but both bugs need a late call or a late reply. And its oracle was loose: with 200 payments a card, each one without values lowers the bound of all later ones.

| Scenario | Seeds of 8 that detect each bug |
|---|---|
| Random losses and delays of the aggregates' messages | 0 and 0 |
| **Four payments a card, a reader that misses the others' batches, and delays of either the batches or the repairs** | 8 and 8 |

The two changes were made together, so their shares are not known. The product passed 12 seeds of the second scenario, `theCountsHoldWhileBatchesAndRepairsAreReordered`.
Both bugs are now constants of `PlantedBug`, and `theReorderingDetectsAPlantedBug` requires a wrong count for each.
