# core2-2: with TLS, a machine whose clock was far off never rejoined

- **Found by** a model that tested 0.4.0, in 2 of 2 runs. A machine rebooted with its clock over a day before its peers' certificates were issued, and refused them all. Without TLS it corrects its time.
- **Cause.** `PeerNetwork` and `CoordinatorTrust` checked validity by the wall clock, which `ClockSynchronizer` can correct only over those connections. So did ZooKeeper's client, and a clock that is past the certificates' end had the same effect.
- **Fix.** All three use `PeerTrustManager`, which runs the JDK's validation at a lower bound of the time: the earlier of the machine's clock and the cluster's verified time, or the chain's `notBefore` if that is later.
  New certificates also start in 1970, for the commands and clients on such a machine.

| Option | Verdict |
|---|---|
| Only start new certificates in 1970 | Misses existing ones, an operator's own authority, and a clock that is ahead |
| Clamp the time to the node's own certificate | Certificates that were issued together would never expire |
| Ignore both dates | The same |

- **Tests.** `CertificateClockTest`. Its first case was expected to fail; the others call the new validator. With certificates of 0.4.0, the tester's script passed at 3 days behind and at 12.7 years ahead,
  and a cluster whose three clocks were 3 days behind elected a controller and flushed. With new ones it passed 4 of 4 runs, at those steps and at 12.7 years behind.
- **Cost.** Nodes accept a peer's certificate before its `notBefore`, and an expired one while the cluster clock is held before its end. Each handshake builds a validator.
- **What remains.** A node with an empty `data_dir` has no verified time, so its clock must not be past the certificates' end.
