# tools-2: a repeated `erase --feature` left `--output` empty

- **Found by** a model that tested the operator's tools. The command was interrupted, its job finished, and it was repeated after the purge. It erased 0 ids, and `restore --erasures` brought the card back. Release 0.4.0 has it too.
- **Cause.** Only the command saved the ids. The purge removes the value that selects them, and an ended job was deleted after 10 minutes.
- **Fix.** A job keeps its ids and the value's hash until a command acknowledges that it has saved them, and a later job for that value lists them again. Otherwise it is deleted after `retention`, when no earlier backup can be restored, or after 1,024 later ones.
- **Rejected, by reasoning.** Keeping every job: a hash that links each erased card to its ids would stay for the retention. Taking any read of the status for the acknowledgement: an operator looks at the job after an interruption.
- **Test.** `ErasureTest.aRepeatedErasureListsThePurgedIdsUntilACommandHasSavedThem`.
- **Cost.** A job has one more component, from `upgrade finalize` on. The ids of a caller that never sends `acknowledge=true`, such as the command of 0.4.0, stay in the metadata store for that long.
