package labeljoin.cli.cluster;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import labeljoin.cli.common.UsageException;
import labeljoin.core.ServiceException;
import labeljoin.core.config.YamlField;

/** Reads the YAML files that a user names. */
final class YamlFiles {
  private YamlFiles() {}

  /** Returns the text of {@code file}, after checking that it is one YAML document in UTF-8. */
  static String read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new UsageException(file + " is a directory, not a YAML file");
    }
    try {
      String yaml = Files.readString(file);
      YamlField.checkSingleDocument(yaml);
      return yaml;
    } catch (CharacterCodingException e) {
      throw new UsageException(file + " is not UTF-8 text; save it as UTF-8", e);
    } catch (ServiceException e) {
      throw new UsageException(file + ": " + e.getMessage(), e);
    }
  }
}
