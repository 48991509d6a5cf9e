# ops-3: `declare-data-lost` ignored a lost object that no committed checkpoint names

- **Found by** a model that tested 0.4.0. The bucket lost its newest object, and a label of one of its rows arrived before the next checkpoint. The join waited, and four commands printed "No data had to be given up".
- **Cause.** The command asked only the owners of checkpoints with cold objects, and only about those objects. The store waits inside a cut, so it never wrote the checkpoint that would name the new one.
- **Fix.** The command asks every owner. One that finds its own later upload absent opens the committed checkpoint again, which still has those rows on disk. Nothing is lost.
- **Rejected, by reasoning.** Giving up that object's rows, as for a committed one: the loss is avoidable.
- **Test.** `ColdStorageTest.declaringDataLostRecoversAnObjectThatNoCheckpointNames`.
- **Cost.** That partition replays the cuts since its checkpoint.
