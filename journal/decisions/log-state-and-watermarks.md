# Bounded log state, and how watermarks travel

These choices were made by reasoning and checked in the simulator. The alternatives were not built.

## Dropping the state of old streams

Each restart and each gap starts new streams, and the collector keeps two offsets for each. If it just forgot a finished stream, an
old disk that still holds it would have it added to the cuts a second time.

| Option | Verdict |
|---|---|
| A tombstone per stream | Grows for ever |
| Ignore streams older than some time | Makes correctness depend on clocks |
| A high-water mark per writer | A wiped writer does not know its mark, and must score without the controller |
| Replace the group by one with the same members, then delete it | Chosen. One number, the next group id, is the tombstone of every deleted group, and the code exists anyway |

Two seals are enough to retire a group but not to delete it: one of the two may be wiped, forget its seal, and acknowledge appends
of a stale third member. `CollectorTest` stages that. After 100 restarts the collector's metadata is under 2,500 bytes.

The random fault test found, in 8 of its first 40 seeds, that a group formed during a round was never truncated: its first
truncation point named a cut that could not come.

## Watermarks

| Option | Verdict |
|---|---|
| An entry in the label stream | The join would read and skip heartbeats, and the collector would have to parse label data |
| A field of the label chunk | A heartbeat has no bytes, so a length cannot acknowledge it |
| A third stream, appended after the call's labels are committed | Chosen. Costs a second commit per call; the barrier then covers the call's own labels with no special case |

One poll serves as report and barrier. A watermark that round R sees is released by round R + 1, which halves the polls of a
separate barrier and delays a watermark by one round.

## Reads and the index

Recent data comes from the page cache and not from a heap cache, which at 162 MB/s would be copied by every young collection. The
read thread used 6 to 8% of a core at 600,000/s. An index entry per chunk would grow by megabytes a minute while the join is down,
so an entry covers up to 256 KiB of file, and a read skips the other streams' frames.
