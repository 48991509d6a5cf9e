# copies-43: a copy's last node brings log-41 back

- **Found by:** an independent tester, which is a model.
- **How it showed:** That node alone had logged a higher watermark, and started 3 s after the first controller. After the restore, 40 examples had 0 of 20 positives.
- **Cause:** `LogCoordinator` ends the recovery once two members have reported, and `WatermarkGate` takes a watermark from any one reply.
- **Fix:** The recovery ends only when every scorer has reported from an indexed log. The status names the missing ones. Since [copies-42](copies-42-emptied-position-drops-a-watermark.md), a live cluster with one intact node does not enter it.
- **Rejected:** Ignoring only the late node's first report. Its peers may repair from it, and report its watermark first.
- **Test:** `CollectorTest.aCopyIgnoresAWatermarkThatOnlyItsLastStartedMemberLogged`, which fails without the fix.
- **Cost:** A copy that lacks a scorer takes no new watermark. Its backup needs none.
