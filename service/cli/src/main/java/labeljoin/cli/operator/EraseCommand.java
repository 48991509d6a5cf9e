package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.OperatorClient;
import labeljoin.adminclient.Retries;
import labeljoin.cli.RequestIdFile;
import labeljoin.cli.UsageException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Starts erasure jobs, and waits for them. */
@Command(
    name = "erase",
    description = {
      "Erases predictions with their labels and aliases, and discards later writes of their ids. This cannot be undone.",
      "It runs as a job in the cluster, which goes on if the command is stopped. The command may be repeated."
    })
public final class EraseCommand extends OperatorCommand {
  private static final String PATH = "/v1/admin/erasures";

  /** Ids of any content fit in a request body. */
  private static final int IDS_PER_JOB = 20_000;

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Outlasts a failover of the controller. */
  private static final Duration UNAVAILABLE_TIMEOUT = Duration.ofSeconds(60);

  @Option(
      names = "--feature",
      paramLabel = "NAME=VALUE",
      description = "Erases each request id of which any record has this value.")
  private @Nullable String feature;

  @Option(
      names = "--request-ids",
      paramLabel = "FILE",
      description = "Erases these ids, one a line.")
  private @Nullable Path requestIdsFile;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "Adds the erased ids to this file, for `labeljoin restore --erasures`.")
  private @Nullable Path outputFile;

  @Override
  protected void runCommand(OperatorClient client, PrintWriter output)
      throws IOException, InterruptedException {
    if ((feature == null) == (requestIdsFile == null)) {
      throw new UsageException("give either --feature or --request-ids");
    }
    List<String> requestIds =
        new ArrayList<>(requestIdsFile == null ? Set.of() : RequestIdFile.readIds(requestIdsFile));
    List<Map<String, ?>> bodies =
        feature == null ? createIdBodies(requestIds) : List.of(createFeatureBody(feature));
    if (outputFile != null) {
      // An unusable file must fail before anything is erased.
      RequestIdFile.checkWritable(outputFile);
    }
    List<Long> jobIds =
        bodies.stream().map(body -> client.postJson(PATH, body).path("job_id").asLong()).toList();
    for (long jobId : jobIds) {
      awaitJob(client, jobId)
          .path("matched_request_ids")
          .forEach(id -> requestIds.add(id.asText()));
    }
    output.println(
        "Erased "
            + requestIds.size()
            + (requestIds.size() == 1 ? " request id." : " request ids."));
    if (outputFile != null) {
      RequestIdFile.addIds(outputFile, requestIds);
      if (!requestIds.stream().allMatch(RequestIdFile::fitsLine)) {
        throw new UsageException(
            outputFile
                + " lacks the erased ids that have a line break; run this command again after a restore");
      }
    }
  }

  private static Map<String, ?> createFeatureBody(String assignment) {
    int separatorIndex = assignment.indexOf('=');
    if (separatorIndex < 1) {
      throw new UsageException("--feature must be NAME=VALUE");
    }
    return Map.of(
        "feature",
        assignment.substring(0, separatorIndex),
        "value",
        assignment.substring(separatorIndex + 1));
  }

  private static List<Map<String, ?>> createIdBodies(List<String> requestIds) {
    return requestIds.stream()
        .gather(Gatherers.windowFixed(IDS_PER_JOB))
        .<Map<String, ?>>map(batch -> Map.of("request_ids", batch))
        .toList();
  }

  private static JsonNode awaitJob(OperatorClient client, long jobId) throws InterruptedException {
    String shownMessage = "";
    while (true) {
      JsonNode status = readStatus(client, jobId);
      String message = status.path("message").asText();
      switch (status.path("state").asText()) {
        case "done" -> {
          return status;
        }
        case "refused" -> throw new UsageException(message);
        default -> {
          if (!message.isEmpty() && !message.equals(shownMessage)) {
            System.err.println("Job " + jobId + " is waiting: " + message);
            shownMessage = message;
          }
          Thread.sleep(POLL_INTERVAL);
        }
      }
    }
  }

  private static JsonNode readStatus(OperatorClient client, long jobId) {
    long deadlineNanos = System.nanoTime() + UNAVAILABLE_TIMEOUT.toNanos();
    try {
      return Retries.call(
          () -> client.getJson(PATH + "/" + jobId),
          _ -> System.nanoTime() < deadlineNanos,
          POLL_INTERVAL);
    } catch (ClusterException failure) {
      throw new UsageException(
          "job "
              + jobId
              + " has started, but its state is unknown; repeat the command: "
              + failure.getMessage(),
          failure);
    }
  }
}
