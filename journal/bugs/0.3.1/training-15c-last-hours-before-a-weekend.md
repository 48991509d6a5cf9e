# Friday's last hours tripled the scores (training-15c)

Found by the script of training-15 with another seed: 3.4 times the fraud rate on Saturday. In memory, 3 of 48 fits on a Saturday gave 1.5 to 3.6.

**Cause.** For a payment late on Friday, one step's share falls and the one before rises. The forests found the fall, and had too few rows for the rise. Those hours' frauds were divided by a seventh of
their exposure, and no later row had any exposure, so they set the level. `ExposureCheck` summed whole days, in which they did not show.

**Fix.** It checks each hour too. The three fits give 0.95 to 1.29, and 152 with other seeds 0.82 to 1.22.

**Test.** `WorkingDaysTest`.

**Cost.** More of an attack that begins in such hours is taken for a higher exposure.
