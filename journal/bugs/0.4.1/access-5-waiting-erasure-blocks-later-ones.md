# access-5: one waiting erasure blocked all later ones

- **Found by** a model that tested 0.4.0. `erase --feature` waited for a lost cold object, and an `erase --request-ids` of a local payment then waited with the same error.
- **Cause.** `ErasureCoordinator` runs one job at a time, and a job kept its turn while it retried a step.
- **Fix.** A job whose step fails gives up its turn until the retry, and each job has its own wait reason. The job of `restore --erasures` keeps its turn, since another job's erasure cut would open the join to reads.
- **Rejected, by reasoning.** Running the jobs concurrently: each may hold 200,000 ids and scan the whole join, and their erasure cuts could commit out of order. A limit on retries would drop an erasure that was accepted.
- **Test.** `ErasureTest.anErasureThatWaitsForALostObjectBlocksNoLaterOne`, in which the first job also ends once the object is back.
- **Cost.** Jobs may end in another order than they began.
