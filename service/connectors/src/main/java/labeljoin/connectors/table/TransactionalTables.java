package labeljoin.connectors.table;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Detects Delta Lake, Hudi and Iceberg tables. They keep superseded files beside the current ones,
 * and only their logs tell them apart.
 */
final class TransactionalTables {
  private static final List<String> LOG_DIRECTORY_NAMES = List.of("_delta_log", ".hoodie");
  private static final String ICEBERG_METADATA_GLOB = "*.metadata.json{,.gz}";

  /** Iceberg's Java library writes it into the footer of each Parquet file. */
  private static final String ICEBERG_FOOTER_KEY = "iceberg.schema";

  private TransactionalTables() {}

  /**
   * Throws {@link TableException} if {@code directory} or one of its {@code partPaths} belongs to
   * such a table, whose root may be above or below {@code directory}.
   */
  static void checkParts(Path directory, List<Path> partPaths) throws IOException {
    Set<Path> checkedPaths = new HashSet<>();
    for (Path start :
        Stream.concat(Stream.of(directory), partPaths.stream().map(Path::getParent))
            .distinct()
            .toList()) {
      for (Path path = start.toRealPath();
          path != null && checkedPaths.add(path);
          path = path.getParent()) {
        checkDirectory(directory, path);
      }
    }
  }

  /** Throws {@link TableException} if {@code part} of {@code directory} names such a table. */
  static void checkPart(Path directory, Table part) throws IOException {
    if (part.readMetadataKeys().contains(ICEBERG_FOOTER_KEY)) {
      throw createError(directory, "an Iceberg table", part.getPath());
    }
  }

  private static void checkDirectory(Path directory, Path path) throws IOException {
    for (String name : LOG_DIRECTORY_NAMES) {
      if (Files.isDirectory(path.resolve(name))) {
        throw createError(directory, "a table with the transaction log " + name, path);
      }
    }
    if (path.endsWith("data") && hasIcebergMetadata(path.resolveSibling("metadata"))) {
      throw createError(directory, "an Iceberg table", Objects.requireNonNull(path.getParent()));
    }
  }

  private static boolean hasIcebergMetadata(Path metadataDirectory) throws IOException {
    if (!Files.isDirectory(metadataDirectory) || !Files.isReadable(metadataDirectory)) {
      return false;
    }
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(metadataDirectory, ICEBERG_METADATA_GLOB)) {
      return files.iterator().hasNext();
    }
  }

  private static TableException createError(Path directory, String tableKind, Path tableRoot) {
    return new TableException(
        "%s holds files of %s at %s, so they may hold rows that were updated or deleted; export the table's current rows, and import those"
            .formatted(directory, tableKind, tableRoot));
  }
}
