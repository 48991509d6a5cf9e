package labeljoin.join.cold;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.join.checkpoint.CheckpointCatalog;
import labeljoin.join.partition.CheckpointPointer;
import labeljoin.join.partition.PartitionRecord;
import labeljoin.join.partition.UploadOrigin;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.StoreFile;
import labeljoin.storage.FileRef;
import org.junit.jupiter.api.Test;

/** An upload that a partition began at cut 10, before it split. */
class ColdReferencesTest {
  private static final HashRange LOWER = new HashRange(0, 50);
  private static final HashRange UPPER = new HashRange(50, 100);
  private static final ColdFileId ID = new ColdFileId(new HashRange(0, 100), 10, "upload");
  private static final CheckpointCatalog EMPTY =
      new CheckpointCatalog("manifest", List.of(), List.of(), null, null);

  @Test
  void isGarbageOnceBothHalvesHaveALaterCheckpointWithoutIt() {
    assertThat(isGarbage(11, EMPTY)).isTrue();
    assertThat(isGarbage(10, EMPTY)).isFalse();
  }

  @Test
  void isNeededWhileOneHalfNamesItOrIsUploadingIt() {
    var file = new ColdFile(ID, 1, new StoreFile("blocks", 1024, 0));
    assertThat(
            isGarbage(20, new CheckpointCatalog("manifest", List.of(), List.of(file), null, null)))
        .isFalse();
    assertThat(
            isGarbage(
                20, new CheckpointCatalog("manifest", List.of(), List.of(), null, List.of(ID))))
        .isFalse();
    assertThat(isGarbage(20, new CheckpointCatalog("manifest", List.of(), List.of(), ID, null)))
        .isFalse();
  }

  @Test
  void isNeededWhileAHalfIsUnknown() {
    ColdReferences references = new ColdReferences();
    references.addCheckpoint(createRecord(LOWER, 20), EMPTY);
    assertThat(references.isGarbage(ID)).isFalse();
  }

  @Test
  void isForeignAfterTheLastKnownCommitOfItsTerm() {
    ColdReferences references = new ColdReferences();
    references.addOrigin(new UploadOrigin(-7, 3));
    assertThat(List.of(new UploadOrigin(-7, 3), new UploadOrigin(-7, 4), new UploadOrigin(8, 0)))
        .extracting(
            origin ->
                references.isForeign(
                    new ColdFileId(LOWER, 10, origin.formatNamePrefix() + "upload")))
        .containsExactly(false, true, true);
    assertThat(references.isForeign(ID)).isFalse();
  }

  private static boolean isGarbage(long upperCut, CheckpointCatalog upperCatalog) {
    ColdReferences references = new ColdReferences();
    references.addCheckpoint(createRecord(LOWER, 20), EMPTY);
    references.addCheckpoint(createRecord(UPPER, upperCut), upperCatalog);
    return references.isGarbage(ID);
  }

  private static PartitionRecord createRecord(HashRange range, long cut) {
    return new PartitionRecord(range, "n1", 1, "n1", List.of("n1"), List.of(), createPointer(cut));
  }

  private static CheckpointPointer createPointer(long cut) {
    return new CheckpointPointer(cut, 0, new FileRef("catalog-" + cut, 1, 0), 1, 0);
  }
}
