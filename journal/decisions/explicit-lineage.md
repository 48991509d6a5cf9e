# Lineage is stated, not inferred

## Problem

Five open bugs came from guessing where data is from. Each guess had two situations with the same inputs.

| Bug | The guess | The other situation |
|---|---|---|
| backup-3b | The last backup in a location is the one to restore | It is a rehearsal's |
| log-71b | An empty archive without a position was wiped | The runbook had deleted that position |
| copies-42 | An emptied `metadata-position` means a copy, unless a peer has kept its own | Every node that answers has lost its identity directory |
| K3b | Nobody else names a cold object | A copy of the directories does |
| state-113 | A first start needs the backup | The cluster has long had its own checkpoints |

## Decisions

- **Each cluster id has its own manifests and index.** `restore` asks for `--cluster` if several match. The refusal of a rehearsal's backup, the test of the id hash key, and the pruning of a
  source's backups by its successor are gone. A manifest of 0.3.1 or earlier belongs to the cluster that it names. Moving those was rejected, since `restore` may only read.
- **A source's backups need `backup prune --cluster`.** An option `backup --replaces ID` was built first, and dropped as a second way to say the same. `backup` still deletes another cluster's backups once
  all are past their retention, so that payments do not stay for good by default.
- **`recover-copy` writes a marker.** With it the archive's position is stated, the bucket is read-only, and the disks count as confirmed. `--newest` states the other case.
  An emptied `metadata-position` without the command is refused, since the former runbook would otherwise reuse cut numbers silently.
  The command first deleted the node's values on tmpfs itself, but a shell does not have systemd's `RUNTIME_DIRECTORY`. The marker now holds a random id, for which the node clears them.
- **A mixed cold object is rewritten at once,** not when its erasure is due. No design keeps an immutable object and erases part of it, so the rewrite is moved to before any later copy.
  The price is one download and upload of those objects. Deleting the replaced object at once broke the copy that users take before an upgrade, so it now stays until the erasure of its first row is due. From then on rule 13 forbids keeping it.
- **A failed download is a start on an empty disk, once the cluster has a checkpoint of its own.** "Once a controller runs" was rejected: joiners without credentials for the backup would all start empty,
  and never download again.
- **Manifests after `declare-data-lost` have the note `data_lost_until_cut`** (K28b). Only a lost row could identify its repetition, so the counts cannot be made exact; the
  [attempt](../bugs/0.3.1/K28b-lost-payment-counts-twice.md) broke two other cases. `ColdBlocksTest.aLostPaymentThatIsScoredAgainLooksLikeANewUseOfItsId` builds a retry and a new use whose surviving files are equal, so both get an example. The note has no range of event times, since a lost part of the log or a lost partition has none that survives.

## What the nodes detect in release 0.4

| What went back | What the nodes do |
|---|---|
| Every data directory | ZooKeeper waits for the newer data. Scorers go on logging, with the current tokens |
| The same, without `metadata-position` in the identity directory | The node refuses to start, and names `recover-copy` |
| The data directories of every coordinator, while another node has newer data | ZooKeeper waits, and no log is truncated. Stop that node before you recover from the copy |
| Data and identity directories, while every node with newer data was down | They wait for the other zones. If every coordinator went back, or after a wrong `nodes confirm`, they form a quorum on the older history. When a newer node returns, the two sides refuse each other, and the status names it |
