# full-1: with tens of thousands of large keys, most replies lack values (open)

- **Found by** a model tester, with `bench --workload network` on 32 idle cores. Runs 3, 4, 7, 8 and 9 of [the third check](../../runs/independent-check-0.4.1.md#the-network-workload-at-full-size) have the figures.
- **Symptom.** With 60,000 cards and 24,000 devices of over 256 rows each, uniform traffic, default heaps and no fault, a steady 76% of the replies lack values at 80,000/s, and 1.6% at 40,000/s. A copy is only 3 GB.
  With 20 past payments a card instead of 300, 3.9% lack them. No audited value was wrong, and rule 14 allows a late one to be missing.
- **Cause.** The `aggregates` threads take 188 µs a payment at 40,000/s, against 53 with small cards and 71 with 1,000 large ones at 80,000/s, so the scorers shed reads. Probably the trees exceed `TreeCache`'s budget, and are loaded again for each request. That was not profiled.
- **Release 0.4.0** was not run at this size. With 12,000 cards of 280 payments at 1,500/s on three shared cores, both releases took about twice their control's CPU time: 267 and 321 µs against 152 now, and 337 against 159 then. So no regression is shown.
- **Not fixed,** and no fix was tried. A run with larger heaps would test the suspected cause.
- **Test.** None, since no test asserts a speed. This shows it as `missing_share`, and `--past-payments 20` is the control:

```sh
bin/labeljoin bench --workload network --cards 60000 --past-payments 300 --seconds 30 --warmup-seconds 20 --audit-examples 3000000
```
