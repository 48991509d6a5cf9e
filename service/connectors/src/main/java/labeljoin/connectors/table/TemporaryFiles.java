package labeljoin.connectors.table;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/** Files that are unlinked at once, so that even a killed command leaves none behind. */
public final class TemporaryFiles {
  private TemporaryFiles() {}

  public static FileChannel openFile(String name) {
    try {
      return FileChannel.open(
          Files.createTempFile("labeljoin-" + name, null),
          StandardOpenOption.READ,
          StandardOpenOption.WRITE,
          StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  public static TableException describeFailure(IOException failure) {
    return new TableException(
        "cannot use a temporary file in %s: %s. For another directory, set LABELJOIN_JAVA_OPTIONS=-Djava.io.tmpdir=DIRECTORY"
            .formatted(System.getProperty("java.io.tmpdir"), failure.getMessage()),
        failure);
  }
}
