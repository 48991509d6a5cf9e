package labeljoin.join.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partition's whole state as of {@code cut}.
 *
 * @param files every file that opening the checkpoint needs, the manifest included
 * @param coldFiles the files in the bucket that it reads
 * @param pendingUpload an upload in progress, which a later checkpoint of the same store may list
 * @param replacedUploads those that it does not read, but that must stay in the bucket
 */
public record Checkpoint(
    long cut,
    HashRange range,
    String manifestName,
    List<StoreFile> files,
    List<ColdFile> coldFiles,
    @Nullable ColdFileId pendingUpload,
    List<ColdFileId> replacedUploads) {}
