package labeljoin.storage;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import labeljoin.core.ServiceException;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.format.PooledBytes;
import labeljoin.core.runtime.DiskFile;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** The protocol that copies one file from one node, a piece at a time. Used on one loop. */
public final class FileTransfer {
  private static final long DISK_TIMEOUT_MILLIS = 5000;
  private static final long FAILED_SOURCE_MILLIS = 3000;

  record ReadRequest(FileRef file, long position, int length) {}

  record Piece(PooledBytes bytes) implements PackedMessage {
    public static Piece readFrom(DataInput input) throws IOException {
      return new Piece(PooledBytes.readFrom(input));
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      bytes.writeAndRelease(output);
    }

    @Override
    public int estimateSize() {
      return Integer.BYTES + bytes.getLength();
    }
  }

  /** Receives a file's pieces in order. */
  interface Sink {
    /**
     * Returns the delay in microseconds before the next piece is requested. A {@link
     * ServiceException} ends the transfer. {@code piece} is valid only during the call.
     */
    long accept(long position, ByteBuffer piece);
  }

  private final NodeContext context;
  private final EventLoop loop;
  private final Endpoint<ReadRequest, Piece> readEndpoint;
  private final Endpoint<ReadRequest, Piece> offerEndpoint;
  private final Endpoint<FileRef, Endpoint.Empty> verifyEndpoint;
  private final int pieceBytes;
  private final long timeoutMillis;
  private final FailedPeers failedPeers;

  FileTransfer(NodeContext context, EventLoop loop, String directory) {
    this(context, loop, directory, DISK_TIMEOUT_MILLIS);
  }

  /** {@code directory} names the endpoints, and {@code timeoutMillis} applies to each piece. */
  public FileTransfer(NodeContext context, EventLoop loop, String directory, long timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    this.context = context;
    this.loop = loop;
    failedPeers = new FailedPeers(context.getClock());
    readEndpoint =
        new Endpoint<>(
            directory + ".read-file",
            2,
            ReadRequest.class,
            Piece.class,
            Endpoint.TrafficClass.BULK);
    offerEndpoint =
        new Endpoint<>(
            directory + ".read-offer",
            2,
            ReadRequest.class,
            Piece.class,
            Endpoint.TrafficClass.BULK);
    verifyEndpoint =
        new Endpoint<>(
            directory + ".verify-file",
            1,
            FileRef.class,
            Endpoint.Empty.class,
            Endpoint.TrafficClass.BULK);
    // Below half of the smallest G1 region, so that a piece is an ordinary young allocation.
    pieceBytes = context.getLimits().storage().pieceBytes();
  }

  List<String> sortSources(List<String> sourceIds) {
    return failedPeers.sortFailedLast(sourceIds);
  }

  int getPieceBytes() {
    return pieceBytes;
  }

  /**
   * Like {@link #serveDirectory}; {@code onMismatch} gets each file that a receiver found to have a
   * wrong checksum.
   */
  void serve(Function<FileRef, String> findPath, Consumer<FileRef> onMismatch) {
    servePieces(readEndpoint, request -> readFromDisk(findPath.apply(request.file()), request));
    context
        .getNetwork()
        .serve(
            verifyEndpoint,
            loop,
            (_, file) -> {
              onMismatch.accept(file);
              return CompletableFuture.completedFuture(Endpoint.Empty.INSTANCE);
            });
  }

  /** Serves the files in {@code path} on this node's disk, for receivers that verify them. */
  public void serveDirectory(String path) {
    servePieces(readEndpoint, request -> readFromDisk(path + "/" + request.file().name(), request));
  }

  private PooledBytes readFromDisk(String path, ReadRequest request) {
    try (DiskFile file = context.getDisk().open(path)) {
      PooledBytes piece = PooledBytes.allocate(request.length());
      file.read(request.position(), ByteBuffer.wrap(piece.getArray(), 0, piece.getLength()));
      return piece;
    } catch (UncheckedIOException e) {
      throw ServiceException.unavailable(
          "node " + context.getSelf().id() + " cannot read " + path + ": " + e.getMessage());
    }
  }

  /** Serves the files that this node offers from its memory, which {@code findContent} returns. */
  public void serveOffers(Function<FileRef, byte @Nullable []> findContent) {
    servePieces(
        offerEndpoint,
        request -> {
          byte[] content = findContent.apply(request.file());
          if (content == null) {
            throw ServiceException.unavailable(request.file().name() + " is no longer offered");
          }
          return PooledBytes.copyOf(content, (int) request.position(), request.length());
        });
  }

  private void servePieces(
      Endpoint<ReadRequest, Piece> endpoint, Function<ReadRequest, PooledBytes> pieceReader) {
    context
        .getNetwork()
        .serve(
            endpoint,
            loop,
            (_, request) -> {
              if (request.position() < 0
                  || request.length() < 0
                  || request.length()
                      > Math.min(pieceBytes, request.file().size() - request.position())) {
                throw ServiceException.invalid(
                    "length "
                        + request.length()
                        + " at position "
                        + request.position()
                        + " is not a piece of "
                        + request.file());
              }
              return CompletableFuture.completedFuture(new Piece(pieceReader.apply(request)));
            });
  }

  /**
   * Reads one piece of a file on the disk of {@code sourceId}. The caller verifies the whole file's
   * checksum.
   */
  public CompletableFuture<byte[]> readPiece(String sourceId, FileRef file, long position) {
    ReadRequest request =
        new ReadRequest(file, position, (int) Math.min(pieceBytes, file.size() - position));
    return context
        .getNetwork()
        .call(sourceId, readEndpoint, request, timeoutMillis, loop)
        .thenApply(piece -> piece.bytes().toByteArray());
  }

  /** See {@link #download}. */
  public CompletableFuture<byte[]> downloadToMemory(
      String sourceId, FileRef file, boolean offered) {
    byte[] content = new byte[Math.toIntExact(file.size())];
    Sink sink =
        (position, piece) -> {
          piece.get(content, (int) position, piece.remaining());
          return 0;
        };
    return download(sourceId, file, null, offered, sink).thenApply(_ -> content);
  }

  /**
   * Completes once {@code sink} has all of {@code file} and the checksum matched.
   *
   * @param prefix the start of the file, which the receiver already has and is not sent
   * @param offered whether the source has the file in its memory, and not on its disk
   */
  CompletableFuture<?> download(
      String sourceId, FileRef file, @Nullable FileRef prefix, boolean offered, Sink sink) {
    Download download =
        new Download(sourceId, offered ? offerEndpoint : readEndpoint, file, prefix, sink);
    download.requestPiece();
    download.result.exceptionally(
        _ -> {
          failedPeers.add(sourceId, FAILED_SOURCE_MILLIS);
          return file;
        });
    return download.result;
  }

  private final class Download {
    private final String sourceId;
    private final Endpoint<ReadRequest, Piece> endpoint;
    private final FileRef file;
    private final Sink sink;
    private final CRC32C checksum = new CRC32C();
    private final CompletableFuture<FileRef> result = new CompletableFuture<>();
    private final long startPosition;
    private final int prefixChecksum;
    private long position;

    Download(
        String sourceId,
        Endpoint<ReadRequest, Piece> endpoint,
        FileRef file,
        @Nullable FileRef prefix,
        Sink sink) {
      startPosition = prefix == null ? 0 : prefix.size();
      prefixChecksum = prefix == null ? 0 : prefix.checksum();
      position = startPosition;
      this.endpoint = endpoint;
      this.sourceId = sourceId;
      this.file = file;
      this.sink = sink;
    }

    void requestPiece() {
      ReadRequest request =
          new ReadRequest(file, position, (int) Math.min(pieceBytes, file.size() - position));
      loop.onComplete(
          context.getNetwork().call(sourceId, endpoint, request, timeoutMillis, loop),
          piece -> acceptPiece(piece.bytes()),
          result::completeExceptionally);
    }

    private void acceptPiece(PooledBytes piece) {
      long delayMicros;
      try {
        delayMicros =
            sink.accept(position, ByteBuffer.wrap(piece.getArray(), 0, piece.getLength()));
        checksum.update(piece.getArray(), 0, piece.getLength());
      } catch (ServiceException failure) {
        result.completeExceptionally(failure);
        return;
      } finally {
        piece.release();
      }
      position += piece.getLength();
      Runnable nextStep = position < file.size() ? this::requestPiece : this::finish;
      if (delayMicros > 0) {
        loop.scheduleMicros(delayMicros, nextStep);
      } else {
        nextStep.run();
      }
    }

    private void finish() {
      if (Checksums.combineChecksums(
              prefixChecksum, (int) checksum.getValue(), position - startPosition)
          == file.checksum()) {
        result.complete(file);
        return;
      }
      context.getNetwork().call(sourceId, verifyEndpoint, file, timeoutMillis, loop);
      result.completeExceptionally(
          ServiceException.unavailable(
              "checksum mismatch in " + file.name() + " from node " + sourceId));
    }
  }
}
