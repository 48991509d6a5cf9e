# copies-43: a copy's last node brings log-41 back (open)

- **Found by:** an independent tester, which is a model.
- **How it showed:** That node alone had logged a higher watermark, and started 3 s after the first controller. After the restore, 40 examples had 0 of 20 positives.
- **Cause:** `LogCoordinator` ends the recovery once two members have reported, and `WatermarkGate` takes a watermark from any one reply.
- **Fix:** None was tried.
- **Test:** `CollectorTest.aCopyIgnoresAWatermarkThatOnlyItsLastStartedMemberLogged`, expected to fail.
