# Alias files and fences grew without a useful bound

- **Found by:** an independent reviewer, which is a model, by reading.
- **How it showed:** At scaled-down limits only. A label reads every alias file, and those stopped merging at 1 GiB: with an alias for each of 40,000 payments a second, the estimate was a saturated join on day 60. The heap also kept the fences of every file that was read, which are 1.6% of all annotations.
- **Fix:** Alias files merge up to 16 GiB. The disks then fill long before the reads saturate; aliases cannot expire, since an alias names its id for good. A file of over 16,384 chunks keeps one key for each 64 fences in the heap, which is 128 times less.
- **Test:** `RepeatedIdTest.aLabelReadsFewFilesOfAPartitionWithManyAliases` and `SortedTablePropertyTest.aLargeRunIsReadWithoutLoadingAllItsFences`.
- **Cost:** Each alias is rewritten twice more, and a checkpoint after the largest merge has 16 GiB to copy. A look-up in a large file reads one or two more pages. Neither was timed.
- **Not changed:** `labeljoin backup` holds its listings in its own heap, about 3 GB for 13 million objects.
