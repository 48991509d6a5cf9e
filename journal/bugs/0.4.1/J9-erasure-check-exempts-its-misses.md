# J9: the simulator's check of erasures exempted what a job had missed

- **Found by** a model that reviewed the tests of 0.4.0. It is a gap of a test, and no bug of the product was behind it.
- **Cause.** An id that a job had not matched was exempt once the clock had nearly passed its `retention`, even if its expiry was postponed. And no audit checked the manifests' counts after an erasure.
- **Fix.** A cut after the job must have expired each unmatched id, and its look-up must have no record. A manifest must count the feed's examples, and every example that was deleted up to its cut.
- **Tests.** Seed 6850939 and 220 new ones pass. With two bugs planted, 17 of 20 seeds failed: 3 for a scan that skips old records, and 14 for a trainer that omits erased examples.
- **Limit.** A record that expires between the scan and that cut could still be missed unnoticed. The feed has no labels of erased examples, so the positives are only bounded.
