package labeljoin.storage;

import java.util.List;
import java.util.Map;
import labeljoin.core.runtime.Endpoint;
import org.jspecify.annotations.Nullable;

/** The messages of the archive. A key is a directory, an underscore and a name. */
final class ArchiveProtocol {
  /**
   * Asks a coordinator to store a file. Without {@code content}, it copies the file from the
   * sender.
   */
  record StoreRequest(FileRef file, byte @Nullable [] content) {}

  record FindRequest(String key) {}

  /** Has {@code content} if the file fits in one message. */
  record FindReply(FileRef file, byte @Nullable [] content) {}

  record DeleteRequest(String directory, String name) {}

  record CompareRequest(long digest) {}

  /**
   * A coordinator's state.
   *
   * @param deletionBounds by directory: the name before which all files are deleted
   * @param bucketDigests empty if the overall digests are equal
   */
  record CompareReply(Map<String, String> deletionBounds, long[] bucketDigests) {}

  /** Asks for the files after {@code afterKey} in the buckets of the bit set {@code buckets}. */
  record ListRequest(long[] buckets, String afterKey) {}

  /**
   * The next files in key order; none at the end.
   *
   * @param suspect whether the coordinator may lack files whose write it acknowledged
   */
  record ListReply(List<FileRef> files, boolean suspect) {}

  static final Endpoint<StoreRequest, Endpoint.Empty> STORE =
      create("store", StoreRequest.class, Endpoint.Empty.class);
  static final Endpoint<FindRequest, FindReply> FIND =
      create("find", FindRequest.class, FindReply.class);
  static final Endpoint<DeleteRequest, Endpoint.Empty> DELETE =
      create("delete", DeleteRequest.class, Endpoint.Empty.class);
  static final Endpoint<CompareRequest, CompareReply> COMPARE =
      create("compare", CompareRequest.class, CompareReply.class);
  static final Endpoint<ListRequest, ListReply> LIST =
      create("list", ListRequest.class, ListReply.class);

  private ArchiveProtocol() {}

  private static <Q, R> Endpoint<Q, R> create(
      String name, Class<Q> requestType, Class<R> replyType) {
    return new Endpoint<>("archive." + name, 1, requestType, replyType, Endpoint.TrafficClass.BULK);
  }
}
