package labeljoin.join.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.JoinerProtocol;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.store.HashRange;
import labeljoin.storage.FileRef;
import org.junit.jupiter.api.Test;

class PartitionStateTest {
  /** Otherwise a later checkpoint could name what the committed one has made garbage. */
  @Test
  void onlyASuccessorOfTheCommittedCheckpointIsProposed() {
    PartitionState partition = new PartitionState(createRecord(HashRange.ALL, 20), 0);

    partition.setOwnerReport(
        new JoinerProtocol.OwnerReport(
            HashRange.ALL, 1, 30, new long[1], 0, createPointer(30), "catalog-10"));
    assertThat(partition.proposed).isNull();

    partition.setOwnerReport(
        new JoinerProtocol.OwnerReport(
            HashRange.ALL, 1, 30, new long[1], 0, createPointer(30), "catalog-20"));
    assertThat(partition.proposed.pointer).isEqualTo(createPointer(30));
  }

  private static PartitionRecord createRecord(HashRange range, long cut) {
    return new PartitionRecord(range, "n1", 1, "n1", List.of("n1"), List.of(), createPointer(cut));
  }

  private static CheckpointPointer createPointer(long cut) {
    return new CheckpointPointer(cut, 0, new FileRef("catalog-" + cut, 1, 0), 1, 0);
  }
}
