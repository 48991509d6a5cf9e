# Blending tested trees with ordinary boosting

## Problem

Every split of 0.2.0 had to pass a significance test. That suits the generator's few additive effects, on which it was tuned.
On real tables with many weak effects it under-fits: average precision on the vehicle claims set was 0.187, against LightGBM's 0.227.

## Options

All figures are in memory, one run each. LightGBM has 200 trees, rate 0.05 and L2 10, and is refitted on the same labels. Runs that
should not differ do so by about 0.005 on claims, and by 0.03 on ULB, which has 45 test frauds. The last three columns are seed 1 of
`benchmarks/ranking_baseline.py`.

| Average precision | Bank | Claims | ULB | Handbook | Interactions | Zipf | Uniform |
|---|---|---|---|---|---|---|---|
| LightGBM | 0.652 | 0.227 | 0.785 | 0.757 | 0.127 | 0.147 | 0.084 |
| Tested trees alone (0.2.0) | 0.645 | 0.187 | 0.763 | 0.745 | 0.150 | 0.160 | 0.124 |
| Ordinary trees on their residuals | 0.647 | 0.209 | 0.763 | 0.747 | 0.150 | 0.161 | 0.131 |
| Ordinary trees alone, depth 5 | 0.649 | 0.220 | 0.585 | 0.761 | 0.159 | 0.162 | 0.124 |
| **Blend, ordinary trees in Java** | 0.652 | 0.227 | 0.798 | 0.756 | 0.158 | 0.167 | 0.130 |
| Blend, ordinary trees on XGBoost4J 2.1.4 (commit `8663712`) | 0.651 | 0.225 | 0.829 | 0.763 | 0.159 | 0.166 | 0.126 |

Ordinary trees alone failed twice. With under 200 frauds there is no holdout of frauds to stop on, and with a holdout of five, ULB
gave 0.52 to 0.78. And on the generator their log loss x 10^6 was 45 to 50 higher on three seeds, which is 9% of the gap that `evaluate` measures.
The blend's was within 5 of the tested trees'. So both are fitted, and the holdout chooses the ordinary trees' count and weight, each under a weak prior.

XGBoost4J took the exposure as a custom objective without trouble, and ranks as well. A whole fit took 1.3 to 2.4 times the CPU time (0.36 to 4.6 s against
0.19 to 1.9 s, on a busy machine), with one thread and strings as one-hot columns. It would add a 14 MB native library to a role that the simulator
runs, and could replace only one class, since the tested trees need the grower anyway. Whether it gives the same bytes on another machine was not tested. Java stays.

A blend costs two to three times a fit, and up to 200 more trees to serve. It is dropped if it gains under 0.2% of the holdout's loss, and on a fast clock up to
12 further fits do not try it.

## Wrong guesses

- **Ordinary boosting would replace the tested trees, and most constants with them.** It did not, and the learner has more constants than before.
- **The derived features are harmless inputs.** `merchant_volume` rises with time, so untested trees used it as a clock, and every request took the
  poorly estimated side. Where all risky fraud is late, the rate was 0.87 to 0.91 of the truth on 8 streams; without these inputs 0.96 to 0.99.
- **A split below the root should beat its column's gain at the root here too.** That cost the Handbook 0.011, and gained nothing else beyond noise.
- **Ordinary trees would find an interaction without main effects.** The XOR test gave 0.22 for 0.30, so the halved roots stay.

## What the older heuristics earn

Each was switched off alone. Log loss x 10^6 in the steady state, on seeds 1 to 3 at 60,000 payments a day: 6,206, 6,236 and 6,226 with all.

| Without | Result | Decision |
|---|---|---|
| The refit of strong leaves | 6,222, 6,251, 6,238 | Kept |
| The correction for dispersion | 6,221, 6,245, 6,233 | Kept |
| Offsets for the largest merchants | The hot merchant's ratio rose from 1.03, 0.98, 0.91 to 1.15, 1.08, 0.97 | Kept |
| Halved roots | No change, except for XOR | Kept |
| Trees for a recent period | No change, also after a surge, a drop and a multiplicative attack | Deleted |
| A refinement of patterns after 16 trees | 6,210, 6,237, 6,224 | Deleted |
