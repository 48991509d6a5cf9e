package labeljoin.adminclient;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * JSON calls for the operator's commands. Each call tries every scorer at most once, so that an
 * unreachable cluster is reported at once. A failure is a {@link ClusterException}.
 */
public final class OperatorClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final int DEADLINE_DIVISOR = 3;
  private static final int MIN_UPLOAD_BYTES_PER_SECOND = 125_000;

  private final HttpCalls calls;
  private final int scorerCount;

  public OperatorClient(Endpoints endpoints) {
    calls = new HttpCalls(endpoints);
    scorerCount = endpoints.scorerUrls().size();
  }

  /** Percent-encodes {@code text} for use as one segment of a path. */
  public static String encodeSegment(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  public JsonNode getJson(String path) {
    return getJson(path, DEFAULT_TIMEOUT);
  }

  public JsonNode getJson(String path, Duration timeout) {
    return callScorers(path, null, timeout);
  }

  /**
   * Passes each line of an NDJSON reply to {@code consumer}, until that returns false. A reply that
   * is cut off is a failure.
   */
  public void readLines(String path, Predicate<String> consumer) {
    InputStream body =
        Retries.call(
            () -> calls.callOnce(url -> calls.openStream(url, path, DEFAULT_TIMEOUT)),
            callCount -> callCount < scorerCount,
            Duration.ZERO);
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(body, StandardCharsets.UTF_8))) {
      String line = reader.readLine();
      while (line != null && consumer.test(line)) {
        line = reader.readLine();
      }
    } catch (IOException e) {
      throw new ClusterException("the reply to " + path + " is incomplete: " + e.getMessage(), e);
    }
  }

  public JsonNode postJson(String path, Map<String, ?> body) {
    return postJson(path, body, DEFAULT_TIMEOUT);
  }

  public JsonNode postJson(String path, Map<String, ?> body, Duration timeout) {
    return callScorers(
        path,
        new ObjectMapper().valueToTree(body).toString().getBytes(StandardCharsets.UTF_8),
        timeout);
  }

  /** Sends a POST that changes nothing, and so needs no deadline. */
  public JsonNode postQuery(String path, Duration timeout) {
    return callScorers(url -> calls.fetch(url, path, new byte[0], timeout));
  }

  /** Sends {@code body} unchanged, and extends the command's deadline by the time to upload it. */
  public JsonNode postBytes(String path, byte[] body, Duration timeout) {
    long uploadSeconds = body.length / MIN_UPLOAD_BYTES_PER_SECOND;
    return callScorers(path, body, timeout.plusSeconds(DEADLINE_DIVISOR * uploadSeconds));
  }

  @Override
  public void close() {
    calls.close();
  }

  /**
   * Returns {@code path} with a deadline on the scorer's own clock. A paused scorer would otherwise
   * run the command when it resumes, after later ones. Most of {@code timeout} remains for the
   * work.
   */
  private String addDeadline(URI scorerUrl, String path, Duration timeout) {
    JsonNode status =
        HttpCalls.parseTree(
            calls.fetch(scorerUrl, "/v1/status?allow_stale=true", null, DEFAULT_TIMEOUT));
    Instant deadline =
        Instant.parse(status.path("now").asText())
            .plusMillis(
                (long)
                    (timeout.dividedBy(DEADLINE_DIVISOR).toMillis()
                        * status.path("speed").asDouble()));
    return path + (path.contains("?") ? "&" : "?") + "deadline=" + deadline;
  }

  private JsonNode callScorers(String path, byte @Nullable [] body, Duration timeout) {
    return callScorers(
        url ->
            body != null && path.startsWith("/v1/admin/")
                ? sendCommand(url, path, body, timeout)
                : calls.fetch(url, path, body, timeout));
  }

  private JsonNode callScorers(Function<URI, byte[]> call) {
    return Retries.call(
        () -> HttpCalls.parseTree(calls.callOnce(call)),
        callCount -> callCount < scorerCount,
        Duration.ZERO);
  }

  /**
   * A request that got no reply may still arrive. So this fails only after its deadline, and
   * neither its repetition nor the operator's next command can precede it.
   */
  private byte[] sendCommand(URI scorerUrl, String path, byte[] body, Duration timeout) {
    String timedPath = addDeadline(scorerUrl, path, timeout);
    long deadlineNanos = System.nanoTime() + timeout.dividedBy(DEADLINE_DIVISOR).toNanos();
    try {
      return calls.fetch(scorerUrl, timedPath, body, timeout);
    } catch (ClusterException failure) {
      if (failure.getStatus() == 0) {
        try {
          TimeUnit.NANOSECONDS.sleep(deadlineNanos - System.nanoTime());
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        }
      }
      throw failure;
    }
  }
}
