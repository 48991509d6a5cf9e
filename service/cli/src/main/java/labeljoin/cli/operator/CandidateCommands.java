package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.UsageException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code models} that import models and manage candidates. */
final class CandidateCommands {
  private static final int MAX_FILE_BYTES = 16 << 20;
  private static final String NAME_DESCRIPTION = "The name that `models candidates` shows.";
  private static final String FORCE_DESCRIPTION =
      "Skips the check of its level and ranking on recent payments.";

  /** The command's deadline is a third of it, and must allow for a quality report. */
  private static final Duration REVIEW_TIMEOUT = Duration.ofMinutes(6);

  private CandidateCommands() {}

  private static String getPath(String name, String action) {
    return "/v1/admin/candidates/" + OperatorClient.encodeSegment(name) + "/" + action;
  }

  @Command(
      name = "import",
      description =
          "Publishes an XGBoost JSON or LightGBM text model as a version and pins it, or stages it.")
  static final class Import extends OperatorCommand {
    @Parameters(paramLabel = "FILE", description = "The file that save_model wrote.")
    private Path file;

    @Option(
        names = "--stage",
        paramLabel = "NAME",
        description = "Stores it as the candidate NAME, which serves nothing until it is promoted.")
    private @Nullable String name;

    @Option(names = "--force", description = FORCE_DESCRIPTION)
    private boolean force;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      String query =
          name != null ? "?stage=" + OperatorClient.encodeSegment(name) : "?force=" + force;
      JsonNode reply =
          client.postBytes("/v1/admin/models/import" + query, readFile(), REVIEW_TIMEOUT);
      if (name != null) {
        output.printf(
            "Candidate %s has the model of %s. Compare it with `labeljoin quality --model served --model %1$s`.%n",
            name, file);
        return;
      }
      output.printf(
          "Version %s serves the model of %s from %s.%n",
          reply.path("version"), file, reply.path("effective_from").asText());
      ModelsCommand.printPin(output, reply.path("version"));
    }

    private byte[] readFile() {
      try (InputStream input = Files.newInputStream(file)) {
        byte[] content = input.readNBytes(MAX_FILE_BYTES + 1);
        if (content.length > MAX_FILE_BYTES) {
          throw new UsageException(file + " is larger than the limit of 16 MiB");
        }
        return content;
      } catch (IOException e) {
        throw new UsageException(
            "cannot read " + file + ": " + (Files.exists(file) ? e.toString() : "no such file"));
      }
    }
  }

  @Command(
      name = "stage",
      description = "Stages a copy of the learner's newest model, which later payments can judge.")
  static final class Stage extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = "The copy's name.")
    private String name;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode copy =
          client.postJson(getPath(name, "stage"), Map.of(), ModelsCommand.PUBLICATION_TIMEOUT);
      output.printf("Candidate %s has the learner's model of cut %s.%n", name, copy.path("cut"));
    }
  }

  @Command(name = "candidates", description = "Lists the staged models and the learner's newest.")
  static final class ListCandidates extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      List<List<String>> rows = new ArrayList<>(List.of(List.of("NAME", "SHA-256", "SOURCE")));
      for (JsonNode candidate : client.getJson("/v1/candidates").path("candidates")) {
        rows.add(
            List.of(
                candidate.path("name").asText(),
                candidate.path("sha256").asText().substring(0, ModelsCommand.SHORT_HASH_LENGTH),
                candidate.at("/notes/imported_from").asText("cut " + candidate.path("cut"))));
      }
      if (rows.size() == 1) {
        output.println("No model is staged, and no round has passed the gate.");
      } else {
        printTable(output, rows);
      }
    }
  }

  @Command(
      name = "promote",
      description =
          "Publishes a candidate as a version. A staged one is pinned; `learner` ends any pin.")
  static final class Promote extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION)
    private String name;

    @Option(names = "--force", description = FORCE_DESCRIPTION)
    private boolean force;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode manifest =
          client.postJson(getPath(name, "promote?force=" + force), Map.of(), REVIEW_TIMEOUT);
      output.printf(
          "Version %s serves the candidate %s from %s.%n",
          manifest.path("version"), name, manifest.path("effective_from").asText());
      if (name.equals("learner")) {
        output.println("No version is pinned.");
      } else {
        ModelsCommand.printPin(output, manifest.path("version"));
      }
    }
  }

  @Command(name = "delete", description = "Deletes a staged candidate. Its versions stay.")
  static final class Delete extends OperatorCommand {
    @Parameters(paramLabel = "NAME", description = NAME_DESCRIPTION)
    private String name;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson(getPath(name, "delete"), Map.of());
      output.println("Candidate " + name + " is deleted.");
    }
  }
}
