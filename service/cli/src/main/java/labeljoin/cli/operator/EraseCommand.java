package labeljoin.cli.operator;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import labeljoin.adminclient.ClusterException;
import labeljoin.adminclient.OperatorClient;
import labeljoin.adminclient.Retries;
import labeljoin.cli.common.ExpiryTimeFile;
import labeljoin.cli.common.UsageException;
import labeljoin.connectors.table.RequestIdFile;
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
      names = "--encoding",
      paramLabel = "NAME",
      description =
          "The encoding of --request-ids without a byte-order mark, such as windows-1252.")
  private Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--reused-ids",
      paramLabel = "erase|keep",
      description =
          "What --feature does with an id that also has a prediction without the value. Default: the job is refused.")
  private @Nullable String reusedIdAction;

  @Option(
      names = "--all-matches",
      description = "Lets --feature erase over 200,000 request ids, in several jobs.")
  private boolean erasesAllMatches;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description =
          "Adds the erased ids to this file, for `labeljoin restore --erasures`. With --feature, FILE.expiry gets the time before which payments had expired.")
  private @Nullable Path outputFile;

  private boolean omitsOutputIds;

  @Override
  protected void runCommand(OperatorClient client, PrintWriter output)
      throws IOException, InterruptedException {
    if ((feature == null) == (requestIdsFile == null)) {
      throw new UsageException("give either --feature or --request-ids");
    }
    if (feature == null && (reusedIdAction != null || erasesAllMatches)) {
      throw new UsageException("--reused-ids and --all-matches need --feature");
    }
    Map<String, Long> lineNumbersById =
        requestIdsFile == null ? Map.of() : RequestIdFile.readIds(requestIdsFile, encoding);
    if (outputFile != null) {
      // An unusable file must fail before anything is erased.
      RequestIdFile.checkWritable(outputFile);
    }
    if (feature == null) {
      eraseIds(client, lineNumbersById, output);
    } else {
      eraseMatches(client, createFeatureBody(feature), output);
    }
    if (omitsOutputIds) {
      throw new UsageException(
          outputFile
              + " lacks the erased ids that have a line break, U+0000 or U+FFFF; run this command again after a restore");
    }
  }

  private void eraseIds(
      OperatorClient client, Map<String, Long> lineNumbersById, PrintWriter output)
      throws IOException, InterruptedException {
    List<Long> jobIds =
        lineNumbersById.keySet().stream()
            .gather(Gatherers.windowFixed(IDS_PER_JOB))
            .map(batch -> startJob(client, Map.of("request_ids", batch)))
            .toList();
    List<String> unmatchedIds = new ArrayList<>();
    for (long jobId : jobIds) {
      unmatchedIds.addAll(readIds(awaitJob(client, jobId), "unmatched_request_ids"));
    }
    output.println("Erased " + formatCount(lineNumbersById.size() - unmatchedIds.size()) + ".");
    if (!unmatchedIds.isEmpty()) {
      output.println(
          formatCount(unmatchedIds.size())
              + " matched no prediction; labels, aliases and later writes of exactly this spelling are discarded:");
      unmatchedIds.forEach(
          id -> output.println("  line " + lineNumbersById.get(id) + ": " + new TextNode(id)));
    }
    saveIds(lineNumbersById.keySet());
  }

  private void eraseMatches(OperatorClient client, Map<String, Object> body, PrintWriter output)
      throws IOException, InterruptedException {
    long erasedCount = 0;
    while (true) {
      JsonNode status = awaitJob(client, startJob(client, body));
      boolean isRefused = status.path("state").asText().equals("refused");
      List<String> reusedIds = readIds(status, "reused_request_ids");
      if (!reusedIds.isEmpty()) {
        output.println(
            ("erase".equals(reusedIdAction)
                    ? "Erased also the predictions without the value, of "
                    : "Kept all predictions, with and without the value, of ")
                + formatCount(reusedIds.size())
                + ":");
        reusedIds.forEach(id -> output.println("  " + new TextNode(id)));
      }
      if (isRefused) {
        output.flush();
        throw new UsageException(
            status.path("message").asText()
                + (erasedCount == 0 ? "" : "; earlier jobs erased " + formatCount(erasedCount)));
      }
      List<String> matchedIds = readIds(status, "matched_request_ids");
      erasedCount += matchedIds.size();
      saveIds(matchedIds);
      if (outputFile != null && status.hasNonNull("expiry_time")) {
        ExpiryTimeFile.addExpiryTime(
            outputFile,
            status.path("lineage_id").asText(),
            Instant.parse(status.get("expiry_time").asText()).toEpochMilli());
      }
      acknowledgeJob(client, status.path("job_id").asLong());
      if (!status.hasNonNull("next_after_request_id")) {
        output.println("Erased " + formatCount(erasedCount) + ".");
        return;
      }
      body.put("after_request_id", status.get("next_after_request_id").asText());
    }
  }

  /** Until then, the cluster keeps the job's ids for a repetition of the command. */
  private static void acknowledgeJob(OperatorClient client, long jobId) {
    try {
      client.getJson(PATH + "/" + jobId + "?acknowledge=true");
    } catch (ClusterException failure) {
      System.err.println(
          "The cluster keeps the ids of job "
              + jobId
              + " for the retention: "
              + failure.getMessage());
    }
  }

  private void saveIds(Collection<String> requestIds) throws IOException {
    if (outputFile != null) {
      RequestIdFile.addIds(outputFile, requestIds);
      omitsOutputIds |= !requestIds.stream().allMatch(RequestIdFile::fitsLine);
    }
  }

  private Map<String, Object> createFeatureBody(String assignment) {
    int separatorIndex = assignment.indexOf('=');
    if (separatorIndex < 1) {
      throw new UsageException("--feature must be NAME=VALUE");
    }
    Map<String, Object> body = new HashMap<>();
    body.put("feature", assignment.substring(0, separatorIndex));
    body.put("value", assignment.substring(separatorIndex + 1));
    if (reusedIdAction != null) {
      body.put("reused_ids", reusedIdAction);
    }
    if (erasesAllMatches) {
      body.put("after_request_id", "");
    }
    return body;
  }

  private static long startJob(OperatorClient client, Map<String, ?> body) {
    return client.postJson(PATH, body).path("job_id").asLong();
  }

  private static List<String> readIds(JsonNode status, String field) {
    List<String> requestIds = new ArrayList<>();
    status.path(field).forEach(id -> requestIds.add(id.asText()));
    return requestIds;
  }

  private static String formatCount(long idCount) {
    return idCount + (idCount == 1 ? " request id" : " request ids");
  }

  /** Returns the job's status once it is done or refused. */
  private static JsonNode awaitJob(OperatorClient client, long jobId) throws InterruptedException {
    String shownMessage = "";
    while (true) {
      JsonNode status = readStatus(client, jobId);
      String message = status.path("message").asText();
      if (!status.path("state").asText().equals("running")) {
        return status;
      } else if (!message.isEmpty() && !message.equals(shownMessage)) {
        System.err.println("Job " + jobId + " is waiting: " + message);
        shownMessage = message;
      }
      Thread.sleep(POLL_INTERVAL);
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
