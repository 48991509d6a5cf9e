# copies-42: a live cluster ignores a watermark after a lost identity directory (open)

- **Found by:** an independent tester, which is a model.
- **How it showed:** A watermark was acknowledged while the coordinators were down. The next controller had an emptied `metadata-position`, and no cut had that watermark until a higher one was sent.
- **Cause:** The fix of log-41 takes every emptied position for a copy.
- **Fix:** None was tried. The fix of log-41 stays, since that bug gave wrong examples, and this one delays them.
- **Test:** `EmptiedPositionTest.aFlushCoversAWatermarkAfterTheCoordinatorsLoseTheirIdentityDirectories`, expected to fail.
