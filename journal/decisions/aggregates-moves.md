# Aggregates: moving slots, and changing the declarations

**In release 0.4.** Moves work as described. The runs used the index on RocksDB; [aggregates-calls.md](aggregates-calls.md) has the faster build.

Slots were fixed on the initial scorers, so a removed scorer left its slots with two copies for good. Aggregates could not be added either. Both need new state that is built beside
live traffic, and a switch that loses no acknowledged request. A model wrote and tested all of this. The options were compared by argument; only the chosen one was built.

## Options

| Option | Result |
|---|---|
| Replace one copy, and switch once it has pulled from both survivors | Between the fence and the pull only one quorum works, so a single fault at that moment makes values missing. It also cannot split a range or add a column |
| Replace one copy, with a joint quorum in its zone | It rebuilds one copy, not three. But whether a peer's batches suffice then depends on the epoch, and splits and new aggregates each need another mechanism |
| A lease on the placement | Scoring would need the controller |
| Many small fixed slots | Each copy scans the whole join, so 64 slots would decode every record 192 times |
| **Immutable slots: build new ones, write to both, switch** | One mechanism for a replacement, a split, a merge, an addition and a retirement. The copies' own protocol is unchanged |

The price is that all three copies of a changed slot are built again, and that a zone of another size changes every slot. A copy could inherit its node's old store if its range only shrinks; that is not built.

## Details that the argument needed

- **A write to the new layout counts only from a copy that is in sync.** A copy that restarts on an empty disk has forgotten the epoch, and would learn an old one from a stale scorer. It therefore asks the controller before it closes its first gap.
- **The fence's cut is in the placement.** A new copy that was cut off during the fence has closed its own gap earlier, and would otherwise answer without the requests that only the old layout stored.
- **Stores open and close on another thread.** All three copies of a slot do so at the same moment, so a slow `fsync` there would make values missing.
- **A scorer that is down may be removed during a move.** With two copies lost for good, nothing else can prove that the old quorum is impossible.

One test blocked only a scorer's heartbeats. The standbys could then reach more members than the controller, and deposed it every few seconds, so no move finished. A move needs a term that lasts for the 4 s of its fence.

## What the tests detect

| Planted bug | Failing tests of `AggregateMoveTest` |
|---|---|
| Never write to both layouts | 3 of 8 |
| A stale scorer ignores a copy's placement | 1 of 8 |
| Switch without the fence's cut | None at first, since the new copies follow the cuts anyway. 1 after adding a case that blocks their scans |

Of the simulator's seeds 3,000,000 to 3,000,199, which now remove nodes too, 199 passed. In 3,000,079, the audit's export from cold storage outlasted that seed's retention of 20 s, and got a 410.
It had waited for a cursor, since the new copies' scans [counted against the limit of exports](../runs/check-0.4-aggregate-moves.md#fixed-a-move-blocked-exports-and-training).

## On real processes

Nine to twelve nodes shared four cores with the client.

| Run | Result |
|---|---|
| `checks local aggregate-faults`, seeds 1 and 2 | 407,693 and 396,173 values, of which 69% had one right answer. None was wrong. None was missing, but after the full restart and on a paused or cut-off node's own calls |
| `aggregates add` over 1.16 million predictions, with the starter set, six scorers and 1,500 payments a second | 128 s, with the cores saturated: about 22 µs for each row and copy. 3% of the payments lacked a key's values meanwhile, in a run that began with two copies still catching up |

## The steps in release 0.4

| Step | Requests go to | It ends when |
|---|---|---|
| Build | The old slots | The new copies have read the join, on threads of their own, and are in sync with each other |
| Write to both | Both. A request has values only if two copies of each have stored it | Two copies of each old slot know this epoch, 4 s have passed, and the new copies have applied a flush from then |
| Serve | The new slots. The old stores are deleted | |

A copy answers only a batch of its node's newest epoch. Whichever side is behind gets the placement from the other, and the batch is sent again, so scoring needs no controller.
The quorums of two successive epochs share a copy, so a scorer cannot keep reading an old slot once a request has bypassed it. A restarted copy asks the controller for the epoch before it answers.
