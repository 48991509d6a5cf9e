# K1: a lagging listing cost a kept backup its files

- **Found by:** an independent tester, which is a model.
- **How it showed:** One listing omitted a manifest, and `backup` deleted that backup's objects.
- **Cause:** The listing was the only record of the manifests.
- **Fix:** The object `manifest-index` names them too, and is written before each manifest. Both are used. An index that is created in a location of 0.3.0, or after damage, can only copy a listing. So it also has the time of its creation, and nothing is deleted until a backup of that time has expired. The same mistake: a part that the listing omitted made `backup` delete the file's other parts before it copied them again. Now only a read decides that.
- **Test:** The three tests of `BackupWriterTest` with an incomplete listing, which fail without the fix. The tester's script passes.
- **Cost:** A new stored format, `LJBX` 1. Once, after the upgrade, backups stay for up to twice `--keep`. One more read for each new file.
