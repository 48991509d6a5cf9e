# erasure-4: a file with backfilled records was erased at the edge of the deadline

- **Found by** `ErasureTest`, after an unrelated change had shifted its trace.
- **Symptom.** On 12 seeds the erasure took 0.119 to 0.129 of `retention`, against the test's 0.125. The test does not use the 5 minutes that rule 13 adds on a fast clock.
- **Cause.** [X25](X25-reproduction-expiry.md) added 3/64 of `retention` to the twentieth for which a file waits to expire whole. A file with a longer span waited as long, although it is rewritten in any case.
- **Fix.** Such a file, and the table of attempts, wait for half of that. The same seeds now take 0.097 to 0.103.
- **Test.** `ErasureTest`, unchanged.
- **Cost.** By calculation, those files are rewritten twice as often while their rows expire.
