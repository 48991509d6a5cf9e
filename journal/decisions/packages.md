# Packages with one job, and no cycles

## Problem

A review of 0.3.1 counted 53 classes in `join.cluster`, two import cycles, and three pairs of classes for one concept. Before 0.4.0 the imports showed more:

- `learning.learner` had 53 classes too, and `learning.trainer` 45.
- Six groups of packages imported each other: 13 packages of `core`, 8 of `join.store`, 7 of `server`, 4 of `cli`, 3 of `platform/runtime` and 3 of `workload`.
  Maven and `ArchitectureTest` checked only the dependencies between modules.
- Nine production files had more than 500 lines.

## Packages

The three large packages became 16. The largest package now has 37 classes. The price is visibility: about 440 classes and members became public. Seven of them are public only for a test.

Each cycle had few edges in one direction:

| Cycle | Closed by | Now |
|---|---|---|
| `core` | `PipelineConfig.getCurrent`, three helpers of `Endpoint` and `RequestRules`, and six classes in a package below what they use | `ClusterState.getConfig`; the helpers and classes moved |
| `join.store` | The interface and its implementation lay beside the value types | `join.store.partition` |
| `server` | `ServerResources`, and the warm-up | `server.connection`, `server.warmup` |
| `cli` | Shared options lay beside `Main` | `cli.common` |
| `platform/runtime` | `ProcessContext` assembles the other packages | `server.process` |
| `workload` | `ReplyLog` | `workload.audit` |

`Schema` lists the changes of the configuration, and `PipelineConfig` has the first schema. Two ways to separate them were tried:

| Option | Result |
|---|---|
| Move `Schema` and its parts to `core.config` | It changes the imports of 155 files, and leaves a cycle, since `Policy` decides on a `PredictionRecord` |
| Move `ConfigChange`, `LabelSource` and `Window` to `core.record` | 35 files name the last two. Chosen |

`ArchitectureTest.packagesHaveNoCycle` keeps cycles out of the product. It does not see the modules of `dev`, nor an import that only a comment uses.

## Files

| File | Lines before | After | Split off |
|---|---|---|---|
| `BatchScorer` | 589 | 404 | `Admission`, `RecordAppender` |
| `PartitionRunner` | 567 | 455 | `PartitionQueries`, `CheckpointWriter` |
| `CoordinatorTerm` | 561 | 190 | `PartitionLedger`, `ColdStorageHandler`, `DataLossHandler`, `LegacyPartitions`, `JoinMetadata` |
| `TrainingCoordinator` | 524 | 351 | `TrainingCommands` |
| `SchemaRegistry` | 522 | 443 | `SchemaRecovery` |
| `TopicReader` | 508 | 420 | `DeletionCheck` |
| `ModelAdmin` | 506 | 445 | `VersionReproducer` |
| `Joiner` | 506, after the new imports | 454 | `JoinerHealth` |

`VersionPublisher` stays whole. It is one state machine, whose staging, commit and announcement share a `Publication` and return to each other.

The new classes of the scorer are created once for each event loop, so a request allocates as before. Its speed was not measured again for this change alone.

## Duplicates

| Pair | Decision |
|---|---|
| `CutNumbering`, `VersionNumbering` | The arithmetic is in `GapNumbering`. Two records remain, because their components are stored under different names |
| `MetadataHistory`, `UploadOrigin` | Not merged. The history keeps 200 terms, so that it fits a position file, and answers "unknown" beyond them. An origin must be known for as long as its object exists, and is part of keys in users' buckets |
| `ModelFileStore`, `FileStore` | They share `FileTransfer` already. The rest is a cache in memory, by SHA-256, and is now named `ModelFileCache` |
| Three polling loops of tests | `Polling.waitUntil`, with each caller's timeout. Awaitility would replace ten lines |

A search for runs of six equal lines gave 420 pairs, most of them constructors, option declarations and the copy methods of records. It missed short methods, so method bodies were also compared
with their variable names removed. Together they found six copied methods, the tags of a payment batch and the request of a retirement.

## Old releases and dead code

Nothing was left that serves the programs of older releases, except the checks that refuse them. All other branches for old releases read their data.
An index of every use of every symbol found three methods without a caller outside the gate, and no unused endpoint or option.

## Checks

The traces and logs of six to nine simulator seeds were equal byte for byte before and after each step. `StoredFormatsTest` pins the stored names: four renamed components of the join's manifest keep theirs with `@JsonProperty`.
The log's "suspect" and "refill" stay, because the status and the node's messages use those words.

## Wrong guess

That the product would shrink. It grew by about 900 lines, more than half of them imports and blank lines.
