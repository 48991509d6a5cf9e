# clients-81: a resize after a restore logged a watermark before `sources resume`

- **Found by:** an independent tester, which is a model.
- **How it showed:** 50 frauds whose labels had not been sent again got label 0.
- **Cause:** The fix of admin-61 logged what the controller had from before the backup, whatever the hold.
- **Fix:** The controller releases no watermark until the resume.
- **Test:** `SourceWatermarkTest.aResizeAfterARestoreReleasesNoWatermarkBeforeTheResume`.
- **Cost:** None.
