package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.adminclient.OperatorClient;
import labeljoin.cli.common.UsageException;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Inspects model versions and controls training. */
@Command(
    name = "models",
    description =
        "Lists, imports, promotes, pins, rolls back and reproduces model versions, and pauses training.",
    subcommands = {
      ModelsCommand.ListVersions.class,
      ModelsCommand.ShowVersion.class,
      CandidateCommands.Import.class,
      CandidateCommands.Stage.class,
      CandidateCommands.ListCandidates.class,
      CandidateCommands.Promote.class,
      CandidateCommands.Delete.class,
      ModelsCommand.Pin.class,
      ModelsCommand.Unpin.class,
      ModelsCommand.RollBack.class,
      ModelsCommand.Pause.class,
      ModelsCommand.Resume.class,
      ModelsCommand.Reproduce.class
    })
public final class ModelsCommand {
  static final int SHORT_HASH_LENGTH = 12;
  static final Duration PUBLICATION_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REPRODUCTION_TIMEOUT = Duration.ofHours(6);

  @Command(
      name = "list",
      description = "Lists the newest versions, with the highest counts of any window.")
  static final class ListVersions extends OperatorCommand {
    @Option(names = "--count", paramLabel = "N", description = "How many versions to list.")
    private int count = 20;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      if (count < 1) {
        throw new UsageException("--count must be at least 1, not " + count);
      }
      JsonNode status = client.getJson("/v1/status?allow_stale=true");
      int servingVersion = status.path("model_version").asInt();
      List<JsonNode> manifests =
          new ArrayList<>(
              client
                  .getJson("/v1/models?after_version=" + Math.max(0, servingVersion - count))
                  .path("models")
                  .valueStream()
                  .toList());
      // A restore skips numbers, so the versions before it are found by the parent's.
      while (!manifests.isEmpty() && manifests.size() < count) {
        int parentVersion = manifests.getFirst().path("parent_version").asInt();
        List<JsonNode> earlier =
            client
                .getJson(
                    "/v1/models?limit="
                        + count
                        + "&after_version="
                        + Math.max(0, parentVersion - count))
                .path("models")
                .valueStream()
                .filter(manifest -> manifest.path("version").asInt() <= parentVersion)
                .toList();
        if (!manifests.addAll(0, earlier)) {
          break;
        }
      }
      List<List<String>> rows =
          new ArrayList<>(
              List.of(
                  List.of(
                      "VERSION",
                      "EFFECTIVE FROM",
                      "CUT",
                      "EXAMPLES",
                      "POSITIVES",
                      "SHA-256",
                      "NOTE")));
      manifests.stream()
          .skip(Math.max(0, manifests.size() - count))
          .forEach(manifest -> rows.add(formatRow(manifest, servingVersion)));
      if (manifests.isEmpty()) {
        output.println("No version has been published; version 0, the prior, is serving.");
      } else {
        printTable(output, rows);
      }
      if (status.hasNonNull("pinned_version")) {
        printPin(output, status.path("pinned_version"));
      }
      if (status.path("training_paused").asBoolean()) {
        output.println("Training is paused.");
      } else if (status.hasNonNull("refusal_reason")) {
        output.println(
            "The last round published nothing: " + status.path("refusal_reason").asText());
      }
    }

    /** The shortest window has the most examples, but slow labels appear only in longer ones. */
    private static String findHighestCount(List<JsonNode> windows, String field) {
      return Long.toString(
          windows.stream().mapToLong(window -> window.path(field).asLong()).max().orElse(0));
    }

    private static List<String> formatRow(JsonNode manifest, int servingVersion) {
      List<JsonNode> windows = manifest.path("windows").valueStream().toList();
      List<String> notes = new ArrayList<>();
      if (manifest.path("version").asInt() == servingVersion) {
        notes.add("serving");
      }
      for (String name : List.of("rollback_of", "pin_of", "imported_from", "new_threshold_for")) {
        if (manifest.path("notes").has(name)) {
          notes.add(name.replace('_', ' ') + " " + manifest.path("notes").path(name).asText());
        }
      }
      return List.of(
          manifest.path("version").asText(),
          manifest.path("effective_from").asText(),
          manifest.path("cut").asText(),
          findHighestCount(windows, "example_count"),
          findHighestCount(windows, "positive_count"),
          manifest.path("sha256").asText().substring(0, SHORT_HASH_LENGTH),
          String.join(", ", notes));
    }
  }

  static void printPin(PrintWriter output, JsonNode version) {
    output.printf("Version %s is pinned until `labeljoin models unpin`.%n", version);
  }

  @Command(name = "pin", description = "Keeps a version's model serving while training goes on.")
  static final class Pin extends VersionCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode manifest =
          client.postJson(
              "/v1/admin/models/" + getVersion() + "/pin", Map.of(), PUBLICATION_TIMEOUT);
      if (manifest.path("version").asInt() != getVersion()) {
        output.printf(
            "Version %s serves the model of version %d from %s.%n",
            manifest.path("version"), getVersion(), manifest.path("effective_from").asText());
      }
      printPin(output, manifest.path("version"));
    }
  }

  @Command(name = "unpin", description = "Ends a pin, so that the next round publishes its model.")
  static final class Unpin extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson("/v1/admin/models/unpin", Map.of());
      output.println("No version is pinned.");
    }
  }

  /** A command on one trained version. */
  abstract static class VersionCommand extends OperatorCommand {
    @Parameters(paramLabel = "VERSION", description = "The version's number.")
    private Integer version;

    int getVersion() {
      if (version < 1) {
        throw new UsageException(
            "VERSION must be at least 1, not " + version + "; version 0 is the untrained prior");
      }
      return version;
    }
  }

  @Command(name = "show", description = "Prints a version's manifest as JSON.")
  static final class ShowVersion extends VersionCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode manifest =
          client
              .getJson("/v1/models?limit=1&after_version=" + (getVersion() - 1))
              .path("models")
              .path(0);
      if (manifest.isMissingNode()) {
        throw new UsageException("version " + getVersion() + " has not been published");
      }
      if (manifest.path("version").asInt() != getVersion()
          && manifest.path("parent_version").asInt() < getVersion()) {
        throw new UsageException(
            "version " + getVersion() + " was lost in a restore, or skipped after it");
      }
      if (manifest.path("version").asInt() != getVersion()) {
        throw new UsageException(
            "version "
                + getVersion()
                + " has expired; the oldest retained version is "
                + manifest.path("version"));
      }
      output.println(manifest.toPrettyString());
    }
  }

  @Command(
      name = "rollback",
      description = "Publishes an earlier version's model as a new version, and pauses training.")
  static final class RollBack extends VersionCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode manifest =
          client.postJson(
              "/v1/admin/models/" + getVersion() + "/rollback", Map.of(), PUBLICATION_TIMEOUT);
      output.printf(
          "Version %s serves the model of version %d from %s.%n",
          manifest.path("version"), getVersion(), manifest.path("effective_from").asText());
      output.println("Training is paused until `labeljoin models resume`.");
    }
  }

  @Command(
      name = "pause",
      description = "Stops training and publishing. The last version goes on serving.")
  static final class Pause extends OperatorCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      client.postJson("/v1/admin/training/pause", Map.of());
      output.println("Training is paused.");
    }
  }

  @Command(
      name = "resume",
      description =
          "Ends a pause. Without one, accepts the label feeds that hold training as they are.")
  static final class Resume extends OperatorCommand {
    @Option(
        names = "--accept-feeds",
        description = "Accepts them even if their hold has lasted since a pause.")
    private boolean acceptFeeds;

    @Option(
        names = "--real",
        description = "States that the changed labels are right, so that the scores follow them.")
    private boolean real;

    @Option(
        names = "--fault",
        description = "States that they are wrong, so that the scores keep their level.")
    private boolean fault;

    @Option(
        names = "--source",
        paramLabel = "NAME",
        description = "Limits that statement to one source.")
    private @Nullable String source;

    @Option(
        names = "--since",
        paramLabel = "DATE",
        description = "The first UTC day of a fault that the status does not name.")
    private @Nullable String since;

    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      if (real || fault || source != null || since != null) {
        stateCause(client, output);
        return;
      }
      JsonNode reply =
          client.postJson("/v1/admin/training/resume?accept_feeds=" + acceptFeeds, Map.of());
      output.println("Training is resumed.");
      if (reply.path("feeds_accepted").asBoolean()) {
        output.println("The label feeds are accepted as they are.");
      } else if (!acceptFeeds) {
        output.println("If the gate holds it, that hold stays; --accept-feeds ends it.");
      }
    }

    private void stateCause(OperatorClient client, PrintWriter output) {
      if (real == fault) {
        throw ServiceException.invalid("give either --real or --fault");
      }
      client.postJson(
          "/v1/admin/training/resume?cause="
              + (real ? "real" : "fault")
              + (source == null ? "" : "&source=" + OperatorClient.encodeSegment(source))
              + (since == null ? "" : "&since=" + OperatorClient.encodeSegment(since)),
          Map.of());
      output.println(
          real
              ? "Training is resumed, and follows the changed labels."
              : "Training is resumed, and keeps the level from before the fault.");
    }
  }

  @Command(
      name = "reproduce",
      description = "Trains a version again from its cuts, on a scorer, and compares the SHA-256.")
  static final class Reproduce extends VersionCommand {
    @Override
    protected void runCommand(OperatorClient client, PrintWriter output) {
      JsonNode result =
          client.postQuery("/v1/admin/models/" + getVersion() + "/reproduce", REPRODUCTION_TIMEOUT);
      String expected = result.path("expected_sha256").asText();
      String actual = result.path("actual_sha256").asText("no model");
      if (!actual.equals(expected)) {
        throw new UsageException(
            "version "
                + getVersion()
                + " has sha256 "
                + expected
                + ", but training it again gave "
                + actual);
      }
      output.printf(
          "Version %d is reproduced: %s rounds gave sha256 %s.%n",
          getVersion(), result.path("round_count"), actual);
    }
  }
}
