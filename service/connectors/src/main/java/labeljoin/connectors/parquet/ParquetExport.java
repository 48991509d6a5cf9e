package labeljoin.connectors.parquet;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import labeljoin.api.v1.ExampleBatch;
import labeljoin.api.v1.FeatureInfo;
import labeljoin.client.LabeljoinClient;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.LabelSink;

/** Writes a stream of examples to a Parquet file, which appears whole or not at all. */
public final class ParquetExport {
  private static final int MAX_ATTEMPT_COUNT = 3;

  /** What was written. */
  public record Result(long cut, long rowCount) {}

  /**
   * How the file differs from the examples.
   *
   * @param omittedNames the features and aggregates that get no column
   * @param forTraining whether a payment whose decision is a decline has weight 0, whatever its
   *     label
   */
  public record Options(Set<String> omittedNames, boolean forTraining) {
    public static final Options NONE = new Options(Set.of(), false);
  }

  private ParquetExport() {}

  /** Replaces {@code output}. A stream that fails part-way is opened again. */
  public static Result export(
      LabeljoinClient client,
      Supplier<Iterator<ExampleBatch>> openStream,
      Options options,
      Path output)
      throws IOException {
    Path target = Files.exists(output) ? output.toRealPath() : output.toAbsolutePath();
    Path directory = target.getParent();
    if (directory == null
        || !Files.isDirectory(directory)
        || (Files.exists(target) && !Files.isRegularFile(target))) {
      throw new ConnectorException(output + " must be a file in an existing directory");
    }
    Path temporary = Files.createTempFile(directory, ".export", ".tmp");
    // SIGTERM and SIGINT run no finally block.
    temporary.toFile().deleteOnExit();
    try {
      Result result = writeWithRetries(client, openStream, options, temporary);
      try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
        channel.force(true);
      }
      if (Files.exists(target)) {
        copyAccess(target, temporary);
      }
      Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
      return result;
    } finally {
      Files.deleteIfExists(temporary);
    }
  }

  private static void copyAccess(Path source, Path target) throws IOException {
    PosixFileAttributes attributes = Files.readAttributes(source, PosixFileAttributes.class);
    Set<PosixFilePermission> permissions = new HashSet<>(attributes.permissions());
    try {
      Files.getFileAttributeView(target, PosixFileAttributeView.class).setGroup(attributes.group());
    } catch (FileSystemException notInGroup) {
      // The permissions of the old group must not pass to another.
      permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
    }
    Files.setPosixFilePermissions(target, permissions);
  }

  private static Result writeWithRetries(
      LabeljoinClient client,
      Supplier<Iterator<ExampleBatch>> openStream,
      Options options,
      Path file)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        List<FeatureInfo> features = LabelSink.await(client.fetchSchema()).getFeatures();
        return write(openStream.get(), features, options, file);
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.UNAVAILABLE || attempt == MAX_ATTEMPT_COUNT) {
          throw new ConnectorException(
              "cannot read the examples: " + e.getStatus().getDescription(), e);
        }
      }
    }
  }

  private static Result write(
      Iterator<ExampleBatch> batches, List<FeatureInfo> features, Options options, Path file)
      throws IOException {
    ExampleBatch first = batches.next();
    List<ExampleColumns.Column> columns = ExampleColumns.create(features, options, first);
    long rowCount = 0;
    try (ExampleFileWriter writer =
        new ExampleFileWriter(columns, file, ExampleFileWriter.ROW_GROUP_BYTES)) {
      for (ExampleBatch batch = first;
          batch != null;
          batch = batches.hasNext() ? batches.next() : null) {
        if (batch.getPayments().getFeaturesCount() > features.size()) {
          throw new ConnectorException("a feature was added during the export; run it again");
        }
        writer.addBatch(batch);
        rowCount += batch.getLabelsCount();
      }
      writer.finishFile();
    }
    return new Result(first.getAsOfCut(), rowCount);
  }
}
