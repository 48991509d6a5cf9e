package labeljoin.workload.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * JSON calls for the operator's commands. Each call tries every scorer at most once, so that an
 * unreachable cluster is reported at once. A failure is a {@link ClusterException}.
 */
public final class OperatorClient implements AutoCloseable {
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);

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
    return callScorers(path, null, DEFAULT_TIMEOUT);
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

  @Override
  public void close() {
    calls.close();
  }

  private JsonNode callScorers(String path, byte @Nullable [] body, Duration timeout) {
    return Retries.call(
        () -> StatusJson.parseTree(calls.callOnce(url -> calls.fetch(url, path, body, timeout))),
        callCount -> callCount < scorerCount,
        Duration.ZERO);
  }
}
