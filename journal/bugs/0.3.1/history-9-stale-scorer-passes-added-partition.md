# history-9, connectors-15: a scorer that missed a resize closed windows

Found by an independent tester, which is a model. A scorer was paused during `sources resize`. Its first watermark of partition 0 then counted for the
added partition too, permanently.

## Cause

`LabelService` decided from cached state of any age whether a partition shares its feed.

## Fix

`StateLease` knows whether a node has every change whose command has returned. A heartbeat's reply renews it for 1.4 s from the request, and a command
waits for every node that may hold one. Without a lease, a batch with a watermark or an added partition first fetches the state of the coordinators
and of scorers in other zones. So watermarks are still accepted without a controller.

One case remains, by reading: two scorers of different zones that reach only each other during the resize confirm each other's old state.

## Alternatives and mistakes

Refusing watermarks without a controller was rejected, since they are accepted today. Checking them in the controller needs the partition count in the
log's format.

The first fix let any controller's reply renew the lease. The script of connectors-15 then still failed when the paused scorer was also the controller:
on resuming, its deposed term answered its own heartbeat. A controller now renews leases only for 2.5 s from the start of its last commit.
`StaleStateTest.aDeposedControllerRenewsNoLease` failed before that. By calculation, the successor's commands did not outlast those leases; a tester's script did not hit that interval. They now
wait for up to 4 s from the term's start, which `MembershipTest.aCommandAfterAFailoverOutlastsThePreviousControllersLeases` checks.

## Test

`StaleStateTest.aWatermarkDoesNotPassAnAddedPartition`, with and without coordinators. Both failed before the fix.

## Cost

Without a lease, such a batch waits for two round trips, or 300 ms if most coordinators are silent. An operator's command can take 4 s just after a
failover.

## Leads that were ruled out, by reading

| Lead | Why it gives no wrong answer |
|---|---|
| A stale scorer's gRPC export omits an added feature | The joiner refuses a record with a feature that the scorer's layout lacks, in `ExampleColumnsWriter.addRecord`, and `PayloadColumns.canCopyRows` sends such rows there |
| `AgentStorage.loadStateEntries` takes a failed read for absence | The node then equals one with an empty disk, and has no lease until a peer or the controller has sent it the state |
| `CoordinatorTerm.isLost` takes an unreadable copy for a missing one | Only `declare-data-lost` uses it, which gives up every unreachable copy on the operator's word |
| Two statuses of one cut differ in `held_label_count` | It is the count at that joined cut or a later one, and the contract does not tie it to the cut |
| The public `peer_bytes_total` allows an estimate of the label count | It reveals traffic volume only, and no label or rate. It was left as it is |
