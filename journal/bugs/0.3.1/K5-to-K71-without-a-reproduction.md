# Listed limits of 0.3.0 that have no reproduction

A model listed these from the documents and the journal of 0.3.0. None has a script or a fix of its own.

| ID | Limit | Outcome |
|---|---|---|
| K5 | Cold objects are not scrubbed | The bucket holds the only copy, so a scrub could repair nothing. A read checks the checksum |
| K6, K7 | `declare-data-lost` empties a whole partition. A majority of lost coordinator disks needs a restore | Both take the loss of two zones, which is beyond the fault model |
| K26 | Audits failed once at 600,000/s, and once with 100 million predictions | Not reproduced; the runs needed separate machines |
| K38 | A training backlog publishes nothing until it ends. A slow disk held the join | The backlog was not run again. The slow disk is log-3 |
| K44 to K47, K49, K51 | Latency and CPU targets were missed, and the scale is extrapolated | No plain defect was found. The documents give the measurements, and the README has the known issue |
| K50 | Nothing ran against Amazon S3 | Still true; the tests use SeaweedFS |
| K52, K55, K57, K59 | Limits were added to the documents, and rolling upgrades were dropped | They describe changes of the text. The upgrade is X27 in `X-documents-that-disagreed.md` |
| K56 | `models reproduce` expires early, and refuses an earlier release's versions | The first is X25. The second stays, since the learner has changed |
| K60 | A flush never returned with 32,768 source partitions | Such a configuration is refused; the limit is 2,048 |
| K62, K63 | Many checks had not run on the final code, or on few seeds | They are gaps in testing, and no bugs |
| K69 | `bin/test` skips some tests without SeaweedFS or Chromium | CI requires both |
