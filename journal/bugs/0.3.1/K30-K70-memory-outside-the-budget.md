# K30, K70: memory outside the budget

- **Found by** a model's reading of the journal and the code. Two cases of this kind were shown and fixed: [K29](K29-exports-fill-joiner-heap.md) and [api-7](api-7-unread-grpc-replies.md).
- **Cause.** Models, the training sample and some buffers that grow with the largest record are not in `MemoryBudget`.
- **Fixed.** A scorer kept 32 old versions for `/v1/models/{version}/score` whatever their size, and an imported one can be large. Their artifacts now total at most 1/64 of the heap.
  `OldModelCacheTest` tests the new cache; the full heap was not reproduced.
- **Fixed too.** Three imports of models with over a million nodes, within a minute, ended a node with a heap of 512 MiB; the other two had 316 MB live. A scorer holds every version of the last hour. A model may now take about a sixteenth of the heap,
  and the compiler stops there, before it has allocated more. That refused models which 0.3.1 served, so [a check](../../runs/check-0.4-features.md) replaced it with a limit on the sum.
- **Not built.** Refusing a trainer whose heap is below the sample's worst case would stop training, and so expiry, on small clusters that train well today.
- **Open.** The sample's records take up to 128 MiB on any heap, and a checkpoint is encoded in memory. With 512 MiB and every buffer full, a role fails, and the collection before it pauses the scorer.
  A sample that follows the heap would make a model depend on which trainer ran the round, so that a replay or `models reproduce` gave another one. Writing the checkpoint in pieces was not tried.
- **On processes.** 15,000 payments of 61 kB, a quarter of them fraud, gave checkpoints of 70 MB. With 512 MiB of heap no role failed, and versions kept coming. No export ran meanwhile.
  With 256 MiB, which is half of what the budget needs, 10,600 payments of 50 kB gave archive files of 64 MB. Roles of one node then failed on a full heap and restarted; no process exited.
- **Why smaller buffers do not fix it.** With 512 MiB their limits add up to 93% of the heap, and the sample with one encoding takes half. Shares of the other half still exceed it, because of their minimums.
- **Test of the open part.** `MemoryBudgetTest.fitsTheLargestTrainingSampleBesideAllBuffers`, expected to fail. It adds up the limits, and runs no node.
