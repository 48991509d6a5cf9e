# core2-2: with TLS, a machine whose clock is far behind never rejoins (open)

- **Found by** a model that tested 0.4.0, in 2 of 2 runs. A machine rebooted with its clock over a day before its peers' certificates were issued, and refused them all. Without TLS it corrects its time.
- **Cause.** `PeerNetwork` and `CoordinatorTrust` check validity by the wall clock, which `ClockSynchronizer` can correct only over those connections.
- **Test.** `CertificateClockTest`, expected to fail.
