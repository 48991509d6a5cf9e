# velocity-2: refunds gave a ratio of 1e16

- **Found by** a model tester. Three payments and their refunds summed to -1.4e-14, and `ratio_to_mean` divided by that. 100, 1e20 and -1e20 summed to 0.
- **Cause.** Two roundings. Adding doubles loses low bits. And 0.1, 0.2 and -0.3 do not cancel even when added exactly, since each was rounded to its type.
- **Fix.** `Totals` keeps each sum's rounding error, and the sum of the absolute values. A ratio is missing if the sum is at most that times the epsilon of the input's type: 1.2e-7 for float32, and otherwise 2.2e-16. Imports run the same code.
- **Rejected.** One epsilon for all types loses the ratio of 1e9 and -999,999,999 as int64. Bounding the absolute sum by count and maximum needs no new column, but is thousands of times too wide for heavy-tailed amounts.
  Reading the rows only when a sum is suspiciously small makes each request of a fully refunded hot key linear.
- **Format.** A tree's inner pages have two more columns for each input, from protocol version 6 on. Until then, pages keep the old columns and use the bound by count and maximum.
- **Test.** `RefundTest`, in lists and in trees of many levels. 11 of its 14 cases fail with plain sums and an unconditional division.
- **Limit.** Two doubles hold about 32 digits, so 1e38, 1e20, 100, -1e20 and -1e38 may still sum to 0.
- **Cost.** Inner pages have two more columns for each input, after `upgrade finalize`. With the other fixes of that group, a large key's answer takes about a third more CPU time.
