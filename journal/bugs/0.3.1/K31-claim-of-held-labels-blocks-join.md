# K31: One id's held labels delay the join of all payments

## How it showed

An independent tester, a model, showed it on a running cluster of release 0.3.0. A payment claimed 5 million held events, and no cut was joined for 45 to 57 s.

## Cause

`HeldLabels.claimEvents` rewrites every event within one cut.

## Why it is open

No fix was built. The claim cannot be spread over cuts, since the cut that holds a payment must show all its labels. The cut now ends without a restart (join-5). A claim by reference would need the journal's counts and effects, the search for duplicates and the moves between uses to work on a summary of the list.

On 0.4.1, a claim of 3 million events delayed the join by 20 s on four busy cores. Its profile has no single cause:

| Work | Share of 424 samples |
|---|---|
| Marking each held event as claimed, mostly the merges of that table | 51% |
| Storing it with the prediction, and searching for a duplicate | 40% |

One marker for the whole list would at best halve the time, and needs a new stored format. So it was not built.

## Test

`RepeatedIdTest.aClaimDoesNotReadEveryHeldEvent` is expected to fail.
