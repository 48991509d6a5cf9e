# state-113: a restored node that repeats its first start exits if the backup is gone

This describes release 0.3.1. [Explicit lineage](../../decisions/explicit-lineage.md) has the present rule.

- **Found by** an independent tester, which is a model.
- **Symptom.** A node was emptied before it had reached the coordinators, and the backup was deleted. It exited with 1, although its peers could refill it.
- **Cause.** The fix of [admin-102](admin-102-repeated-first-start-skips-the-download.md) keeps the list of files to download.
- **Open, and no fix was tried.** That fix stays, since admin-102 gave wrong scores. The error names the remedy, which is to delete `first-start`.
- **Test.** None is expected to fail.
