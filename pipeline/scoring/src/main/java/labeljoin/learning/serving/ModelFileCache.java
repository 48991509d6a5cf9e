package labeljoin.learning.serving;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.format.Sha256;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.storage.Archive;
import labeljoin.learning.serving.ServingProtocol.FileReply;
import labeljoin.learning.serving.ServingProtocol.FileRequest;
import labeljoin.storage.FileRef;
import labeljoin.storage.FileTransfer;
import org.jspecify.annotations.Nullable;

/**
 * The verified model files that a scorer holds in memory. It gets them from its disk, other scorers
 * or the archive, and passes them on. Use it on its loop, where its futures complete.
 */
final class ModelFileCache {
  /** The order in which sources are tried. */
  enum Route {
    /** The parent in the distribution tree, then the archive: few scorers have a staged file. */
    STAGED,
    /** The peers, then the archive, which may be down: the peers have a committed file. */
    COMMITTED
  }

  private record FetchKey(String hash, Route route) {}

  private static final long CALL_TIMEOUT_MILLIS = 1000;
  private static final long RELAY_WAIT_MILLIS = 300;
  private static final int MAX_RELAY_WAIT_COUNT = 30;

  private final NodeContext context;
  private final EventLoop loop;
  private final Archive archive;

  private final ScorerPeers peers;
  private final Supplier<List<String>> committedSources;
  private final FileTransfer transfer;
  private final Map<String, byte[]> files = new ConcurrentSkipListMap<>();
  private final Map<FetchKey, CompletableFuture<byte[]>> fetches = new HashMap<>();

  ModelFileCache(
      NodeContext context,
      EventLoop loop,
      Archive archive,
      ScorerPeers peers,
      Supplier<List<String>> committedSources) {
    this.context = context;
    this.loop = loop;
    this.archive = archive;

    this.peers = peers;
    this.committedSources = committedSources;
    transfer = new FileTransfer(context, loop, "models", CALL_TIMEOUT_MILLIS);
  }

  void start() {
    transfer.serveOffers(file -> findLocalFile(file.name()));
    context.getNetwork().serve(ServingProtocol.FIND_FILE, loop, (_, request) -> serveFile(request));
  }

  /** Reads a file from the archive and verifies it on {@code loop}. */
  static CompletableFuture<byte[]> readArchive(
      Archive archive, long period, String hash, EventLoop loop) {
    return archive
        .get(ModelFiles.ARCHIVE_DIRECTORY, ModelFiles.getArchiveName(period, hash))
        .thenApplyAsync(content -> verify(hash, content), loop);
  }

  /** Drops all files but those with {@code hashes}, and returns the remaining ones. */
  Map<String, byte[]> retainFiles(Set<String> hashes) {
    files.keySet().retainAll(hashes);
    return new TreeMap<>(files);
  }

  /** Reads the files with {@code hashes} that {@code directory} has intact. */
  void restoreFiles(ModelDirectory directory, List<String> hashes) {
    hashes.forEach(hash -> files.computeIfAbsent(hash, directory::readFile));
  }

  /** Thread-safe. */
  byte @Nullable [] findLocalFile(String hash) {
    return files.get(hash);
  }

  CompletableFuture<byte[]> fetch(long period, String hash, Route route) {
    byte[] content = findLocalFile(hash);
    if (content != null) {
      return CompletableFuture.completedFuture(content);
    }
    FetchKey key = new FetchKey(hash, route);
    CompletableFuture<byte[]> running = fetches.get(key);
    if (running != null) {
      return running;
    }
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    fetches.put(key, result);
    loop.onComplete(
        fetchRemoteFile(period, hash, route),
        fetched -> {
          fetches.remove(key);
          result.complete(files.computeIfAbsent(hash, _ -> fetched));
        },
        failure -> {
          fetches.remove(key);
          result.completeExceptionally(failure);
        });
    return result;
  }

  private CompletableFuture<byte[]> fetchRemoteFile(long period, String hash, Route route) {
    List<String> nodeIds =
        switch (route) {
          case STAGED -> Stream.ofNullable(peers.findParent()).toList();
          case COMMITTED -> committedSources.get();
        };
    FileRequest request = new FileRequest(period, hash, route == Route.STAGED);
    return fetchFromAny(
        nodeIds,
        nodeId -> download(nodeId, request, 0),
        () -> readArchive(archive, period, hash, loop),
        loop);
  }

  /** Tries each of {@code nodeIds} in turn, and then the archive. */
  static CompletableFuture<byte[]> fetchFromAny(
      List<String> nodeIds,
      Function<String, CompletableFuture<byte[]>> download,
      Supplier<CompletableFuture<byte[]>> archiveRead,
      EventLoop loop) {
    CompletableFuture<byte[]> result =
        CompletableFuture.failedFuture(ServiceException.unavailable("no peer was asked"));
    for (String nodeId : nodeIds) {
      result = recover(result, () -> download.apply(nodeId), loop);
    }
    return recover(result, archiveRead, loop);
  }

  private static CompletableFuture<byte[]> recover(
      CompletableFuture<byte[]> attempt,
      Supplier<CompletableFuture<byte[]>> alternative,
      EventLoop loop) {
    return attempt.exceptionallyComposeAsync(
        failure ->
            ServiceException.unwrap(failure) instanceof ServiceException
                ? alternative.get()
                : attempt,
        loop);
  }

  static byte[] verify(String hash, byte[] content) {
    if (!Sha256.computeHash(content).equals(hash)) {
      throw ServiceException.unavailable("the received model file does not have SHA-256 " + hash);
    }
    return content;
  }

  private CompletableFuture<FileReply> serveFile(FileRequest request) {
    byte[] content = findLocalFile(request.hash());
    if (content != null) {
      return CompletableFuture.completedFuture(new FileReply(FileRef.of(request.hash(), content)));
    }
    if (!request.relay()) {
      throw new ServiceException(
          ErrorCode.NOT_FOUND, "this scorer lacks model file " + request.hash());
    }
    CompletableFuture<FileReply> reply =
        fetch(request.period(), request.hash(), Route.STAGED)
            .thenApply(fetched -> new FileReply(FileRef.of(request.hash(), fetched)));
    loop.scheduleMillis(RELAY_WAIT_MILLIS, () -> reply.complete(new FileReply(null)));
    return reply;
  }

  private CompletableFuture<byte[]> download(String nodeId, FileRequest request, int waitCount) {
    return context
        .getNetwork()
        .call(nodeId, ServingProtocol.FIND_FILE, request, CALL_TIMEOUT_MILLIS, loop)
        .thenCompose(
            reply -> {
              if (reply.file() != null) {
                return transfer
                    .downloadToMemory(nodeId, reply.file(), true)
                    .thenApply(content -> verify(request.hash(), content));
              }
              if (waitCount == MAX_RELAY_WAIT_COUNT) {
                throw ServiceException.unavailable(
                    nodeId + " is still fetching model file " + request.hash());
              }
              return download(nodeId, request, waitCount + 1);
            });
  }
}
