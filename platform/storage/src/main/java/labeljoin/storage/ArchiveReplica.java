package labeljoin.storage;

import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator's copy of the archive. Used on one loop. */
public final class ArchiveReplica {
  private static final String BOUNDS_FILE = "deletion-bounds";
  private static final Envelope BOUNDS_ENVELOPE = new Envelope("LJAD", 1);
  private static final Logger LOGGER = LoggerFactory.getLogger(ArchiveReplica.class);

  /** Bounds that stay unreadable for this many attempts count as damaged. */
  private static final int MAX_READ_ATTEMPT_COUNT = 20;

  private record DeletionBounds(Map<String, String> namesByDirectory) {}

  private final NodeContext context;
  private final EventLoop loop;
  private final FileStore files;
  private final ArchiveIndex index = new ArchiveIndex();
  private final ArchiveLossTracker losses;

  private ArchiveReplica(NodeContext context) {
    this.context = context;
    loop = context.createLoop(Loop.ARCHIVE);
    losses = new ArchiveLossTracker(context, index);
    files = new FileStore(context, loop, ArchiveNode.DIRECTORY, this::removeLostFile);
    files.setReadableListener(index::add);
  }

  public static void start(NodeContext context, ClusterState state) {
    ArchiveReplica replica = new ArchiveReplica(context);
    replica.loop.execute(() -> replica.startWhenReadable(state, 1));
  }

  private void startWhenReadable(ClusterState state, int attempt) {
    try {
      loadDeletionBounds();
    } catch (UncheckedIOException e) {
      if (attempt < MAX_READ_ATTEMPT_COUNT) {
        loop.scheduleMillis(
            RetryPolicy.DISK.firstDelayMillis(), () -> startWhenReadable(state, attempt + 1));
        return;
      }
      LOGGER.warn(
          "cannot read {}; the other coordinators will supply it: {}", BOUNDS_FILE, e.getMessage());
    }
    loadAndServe();
    state.subscribe(StateKeys.DISK_CONFIRMED, loop, _ -> losses.confirmDisk());
    new ArchiveSynchronizer(context, state, loop, index, this, losses).start();
  }

  /** Loads the index from the disk, and starts serving and scrubbing. */
  private void loadAndServe() {
    files.deleteUnreferenced(files.listNames(), this::loadFile);
    // A killed process may have renamed a file without syncing the directory.
    if (index.getFileCount() > 0) {
      context.getDisk().syncDirectory(ArchiveNode.DIRECTORY);
    }
    losses.checkPosition();
    files.startServing();
    files.startScrubbing(index::listFiles);
    int maxListedCount = context.getLimits().storage().maxListedCount();
    Network network = context.getNetwork();
    network.serve(
        ArchiveProtocol.STORE,
        loop,
        (senderId, request) ->
            storeFile(senderId, request)
                .thenApply(
                    reply -> {
                      losses.recordWrite(ArchiveIndex.getKey(request.file()));
                      return reply;
                    }));
    network.serve(
        ArchiveProtocol.FIND,
        loop,
        (_, request) -> CompletableFuture.completedFuture(findFile(request.key())));
    network.serve(
        ArchiveProtocol.DELETE,
        loop,
        (_, request) -> {
          raiseDeletionBounds(Map.of(request.directory(), request.name()));
          return CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE);
        });
    network.serve(
        ArchiveProtocol.COMPARE,
        loop,
        (_, request) ->
            CompletableFuture.completedFuture(
                new ArchiveProtocol.CompareReply(
                    index.getDeletionBounds(),
                    request.digest() == index.getDigest()
                        ? new long[0]
                        : index.getBucketDigests())));
    network.serve(
        ArchiveProtocol.LIST,
        loop,
        (_, request) ->
            CompletableFuture.completedFuture(
                new ArchiveProtocol.ListReply(
                    index.listFiles(
                        BitSet.valueOf(request.buckets()), request.afterKey(), maxListedCount),
                    losses.mayLackFiles())));
    context
        .getMetrics()
        .addGauge("archive_files", "Files in this coordinator's archive.", index::getFileCount);
  }

  /**
   * Stores the higher of each bound and the current one durably, and then deletes the files below
   * it.
   */
  void raiseDeletionBounds(Map<String, String> bounds) {
    Map<String, String> raised = index.getDeletionBounds();
    bounds.forEach(
        (directory, name) -> {
          if (!index.isBelowBound(directory, name)) {
            raised.put(directory, name);
          }
        });
    if (!raised.equals(index.getDeletionBounds())) {
      files.write(BOUNDS_FILE, BOUNDS_ENVELOPE.encode(new DeletionBounds(raised)));
      raised.forEach(
          (directory, name) ->
              index.deleteBefore(directory, name).forEach(file -> files.delete(file.name())));
      files.deleteUnreadable(file -> index.isDeleted(ArchiveIndex.getKey(file)));
    }
  }

  /** Copies a file from another replica, throttled. */
  CompletableFuture<Endpoint.Empty> fetchFile(FileRef file, String sourceId) {
    return addWhenCopied(file, files.fetch(file, List.of(sourceId), false));
  }

  private CompletableFuture<Endpoint.Empty> addWhenCopied(
      FileRef file, CompletableFuture<FileRef> copy) {
    CompletableFuture<Endpoint.Empty> result = new CompletableFuture<>();
    loop.onComplete(
        copy,
        _ -> {
          if (index.add(file)) {
            result.complete(Endpoint.Empty.INSTANCE);
            return;
          }
          files.delete(file.name());
          result.completeExceptionally(
              ServiceException.unavailable(
                  file.name() + " was deleted or replaced while it was copied"));
        },
        result::completeExceptionally);
    return result;
  }

  private void removeLostFile(FileRef file) {
    if (index.remove(file)) {
      losses.recordLoss(ArchiveIndex.getKey(file));
    }
  }

  private void loadDeletionBounds() {
    String path = ArchiveNode.DIRECTORY + "/" + BOUNDS_FILE;
    try {
      if (context.getDisk().exists(path)) {
        BOUNDS_ENVELOPE
            .decode(context.getDisk().readAll(path), DeletionBounds.class)
            .namesByDirectory()
            .forEach(index::deleteBefore);
      }
    } catch (CorruptDataException e) {
      LOGGER.warn("{} is damaged; the other coordinators will supply it: {}", path, e.getMessage());
    }
  }

  /** Adds the file to the index if it exists, and returns whether to keep it. */
  private boolean loadFile(String name) {
    Optional<FileRef> file = ArchiveIndex.parseFileName(name);
    if (file.isEmpty()) {
      return !name.endsWith(".tmp");
    }
    return context.getDisk().exists(ArchiveNode.DIRECTORY + "/" + name)
        ? index.add(file.get())
        : !index.isDeleted(ArchiveIndex.getKey(file.get()));
  }

  private CompletableFuture<Endpoint.Empty> storeFile(
      String senderId, ArchiveProtocol.StoreRequest request) {
    FileRef file = request.file();
    String key = ArchiveIndex.getKey(file);
    FileRef existing = index.findFile(key);
    if (existing != null && !existing.equals(file)) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "archive file " + key + " already has other content");
    }
    if (existing == null && !index.isDeleted(key)) {
      byte[] content = request.content();
      if (content == null) {
        return addWhenCopied(file, files.fetchOffered(file, senderId));
      }
      if (!file.matches(content)) {
        throw ServiceException.unavailable(
            "checksum mismatch in " + key + " from node " + senderId);
      }
      files.write(file.name(), content);
      index.add(file);
    }
    return CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE);
  }

  private ArchiveProtocol.FindReply findFile(String key) {
    if (index.isDeleted(key)) {
      throw new ServiceException(ErrorCode.EXPIRED, "archive file " + key + " was deleted");
    }
    FileRef file = index.findFile(key);
    if (file == null) {
      throw new ServiceException(
          ErrorCode.NOT_FOUND, "node " + context.getSelf().id() + " lacks it");
    }
    return new ArchiveProtocol.FindReply(
        file, file.size() <= files.getPieceBytes() ? files.read(file) : null);
  }
}
