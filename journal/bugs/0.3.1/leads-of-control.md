# Leads in control and tokens that are no bugs

A model ruled these out by reading.

| Lead | Reason |
|---|---|
| `UploadOrigin` has one metadata key for each term | A term's sequence only rises, so its last origin covers the earlier ones. An unknown origin stops deletion, and causes none. The keys grow by one for each term |
| `recovery.token` | It is read once from the node's identity directory, must have 32 characters, and is compared by its hash. `AccessTest` covers that only this node accepts it |
| `SchemaRegistry.isUnannounced` has the assumption of core-14 | That fix covers it: a scorer stays fresh only once a peer has its retirement. See `RetryScenarioTest.onTheOnlyInformedScorerWhileItCannotBeCalled` |
| `ModelAdmin.pin` has the mistake of state-13 | That fix covers it, through `isEffectiveSoon` |
| A recovered copy forgets a newer node's `sources resize`, as in log-43 | It does, as it forgets other later commands. A label keeps its partition's number, and any number maps to a configured feed, so nothing is misread. The added partitions get 400 until the resize is repeated |
| `keepOrPostpone` takes a wiped scorer's answer as proof that a version was never served | A served version is in two zones. So this needs one wiped and the other unreachable, which is two failed zones. It was not run |

These were run, and did not repeat. The records of their first occurrence are lost.

| Lead | Runs |
|---|---|
| Cuts stopped for 16 s with five coordinators | 72 kills and pauses of a zone, of ZooKeeper's leader, or of two coordinators, on five real nodes. No gap between flushes exceeded 5 s. **Unexplained:** after one further pause of the leader's zone, the cluster was not healthy within 180 s. That run kept no logs |
| `GET /v1/models` was aborted after a long outage | 3,000 simulated listings after ten power losses at different stages of a publication. None failed after its first page. It may have been [state-31](state-31-held-version-blocks-commands.md) |
