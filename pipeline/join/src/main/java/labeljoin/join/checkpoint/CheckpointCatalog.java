package labeljoin.join.checkpoint;

import java.util.List;
import labeljoin.core.format.Envelope;
import labeljoin.join.store.Checkpoint;
import labeljoin.join.store.ColdFile;
import labeljoin.join.store.ColdFileId;
import labeljoin.storage.FileRef;
import org.jspecify.annotations.Nullable;

/**
 * The files of a checkpoint, and which of them opens the store.
 *
 * @param coldFiles null in format version 1
 * @param pendingUpload see {@link Checkpoint}
 * @param replacedUploads null before format version 3
 */
public record CheckpointCatalog(
    String manifestName,
    List<FileRef> files,
    @Nullable List<ColdFile> coldFiles,
    @Nullable ColdFileId pendingUpload,
    @Nullable List<ColdFileId> replacedUploads) {
  private static final Envelope ENVELOPE = new Envelope("LJCC", 3, 1);

  public static CheckpointCatalog of(Checkpoint checkpoint) {
    return new CheckpointCatalog(
        checkpoint.manifestName(),
        checkpoint.files().stream()
            .map(file -> new FileRef(file.name(), file.size(), file.checksum()))
            .toList(),
        checkpoint.coldFiles(),
        checkpoint.pendingUpload(),
        checkpoint.replacedUploads());
  }

  public static CheckpointCatalog decode(byte[] bytes) {
    return ENVELOPE.decode(bytes, CheckpointCatalog.class);
  }

  public List<ColdFile> listColdFiles() {
    return coldFiles == null ? List.of() : coldFiles;
  }

  public byte[] encode() {
    return ENVELOPE.encode(this);
  }
}
