# network-1: an overloaded copy gave a large key's values too old

- **Symptom.** One of five full-size runs of the network workload failed its audit, under overload and without a fault. The failed check was not recorded.
- **Cause, found by reading.** A large key's values come from one copy, and may lack 100 ms, or 1 s after a node's failure. The copy enforced only 900 ms.
  The 100 ms held as long as it got every batch itself. But an overloaded copy refuses batches and fetches none, and it then answered again before it had fetched them.
- **Reproduction.** `bench --workload network --cards 100000 --rate 4000 --seconds 40 --warmup-seconds 20`, with one node's `aggregates` threads at idle priority on a core
  that other processes take for 0.3 to 0.75 s at a time. Three of three audits failed, with 914, 328 and 570 of 1.9 million values wrong; those that the first printed were too low, for a device in a burst.
  Three runs of the fix beside them passed, with no value missing. Whether the first failure had this cause cannot be known.
- **What did not reproduce it.** A niceness of 19 beside one busy process. And a lasting overload of all copies: nearly all values are then missing, and such payments need not count.
- **Fix.** A read waits until the copy has every batch that one peer had 100 ms before it arrived. While it is read, a copy asks its peers every 40 ms, so usually none waits.
  While a peer is down, the 900 ms apply, since no second link can replace a slow one.
- **Rejected, by reasoning.** Refusing in place of waiting would make every value missing at a round trip of over 50 ms. Marking the copy only when it refuses a batch would miss one that is still on its way.
- **Test.** `AggregateCallTest.aLargeKeyLacksAtMost100MillisAtAReaderThatHasMissedBatches` failed before. The simulator's seeds allow 1 s throughout, which is why none had found it.
  The last line of `bench` now has `failed_checks`.
