package labeljoin.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import labeljoin.cli.cluster.ClusterDirectory;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.testkit.Polling;

/**
 * Calls a cluster as docs/api.md tells a caller to: on any scorer, and again after a 503.
 * Thread-safe.
 */
public final class ApiCaller {
  static final ObjectMapper JSON = new ObjectMapper();
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  private final List<String> urls;
  private final HttpClient http;
  private final String token;
  private final AtomicInteger callCount = new AtomicInteger();

  public ApiCaller(LocalCluster cluster) throws IOException {
    this(
        cluster.getScorerUrls(),
        cluster.getDirectory(),
        cluster.readIdentity().usesTls()
            ? Files.readString(cluster.getDirectory().getTokenFile("admin")).strip()
            : "");
  }

  /** An empty {@code token} sends none. */
  public ApiCaller(List<String> urls, ClusterDirectory directory, String token) throws IOException {
    this.urls = urls;
    this.token = token;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (urls.getFirst().startsWith("https")) {
      SslContext tls =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .trustManager(directory.getAuthorityCertificate().toFile())
              .build();
      builder.sslContext(((JdkSslContext) tls).context());
    }
    http = builder.build();
  }

  public static Map<String, Object> createLabel(
      String requestId, Instant time, String label, int revision) {
    return Map.of(
        "request_id",
        requestId,
        "label_time",
        time.toString(),
        "label",
        label,
        "revision",
        revision);
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    Polling.waitUntil(description, TIMEOUT, condition::getAsBoolean);
  }

  public JsonNode score(String requestId, Instant time, Map<String, Object> features) {
    return post(
        "/v1/score",
        Map.of(
            "request_id",
            requestId,
            "event_time",
            time.toString(),
            "merchant_id",
            "m",
            "features",
            features));
  }

  public void sendLabels(String source, List<Map<String, Object>> labels) {
    JsonNode reply = post("/v1/labels", Map.of("source", source, "labels", labels));
    assertThat(reply.get("accepted_count").asInt()).isEqualTo(labels.size());
  }

  public void sendWatermark(String source, Instant watermark) {
    post(
        "/v1/labels",
        Map.of("source", source, "labels", List.of(), "watermark", watermark.toString()));
  }

  public JsonNode flush() {
    return post("/v1/flush", Map.of());
  }

  public JsonNode get(String path) {
    return parseJson(requireOk(send(path, null)));
  }

  public JsonNode post(String path, Object body) {
    return parseJson(requireOk(send(path, body)));
  }

  public String getText(String path) {
    return requireOk(send(path, null));
  }

  public List<JsonNode> getLines(String path) {
    return requireOk(send(path, null)).lines().map(ApiCaller::parseJson).toList();
  }

  /**
   * Sends a POST, or a GET if {@code body} is null, and returns the first reply that is no 503. A
   * byte array is sent as it is.
   */
  public HttpResponse<byte[]> send(String path, Object body) {
    AtomicReference<HttpResponse<byte[]>> response = new AtomicReference<>();
    waitUntil(
        path + " is answered",
        () -> {
          try {
            response.set(sendOnce(path, body));
            return response.get().statusCode() != 503;
          } catch (IOException retryable) {
            return false;
          } catch (InterruptedException e) {
            throw new IllegalStateException(e);
          }
        });
    return response.get();
  }

  public HttpResponse<byte[]> sendOnce(String path, Object body)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(urls.get(callCount.getAndIncrement() % urls.size()) + path))
            .timeout(TIMEOUT);
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (body != null) {
      request.POST(
          HttpRequest.BodyPublishers.ofByteArray(
              body instanceof byte[] bytes ? bytes : JSON.writeValueAsBytes(body)));
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
  }

  private static String requireOk(HttpResponse<byte[]> response) {
    String body = new String(response.body(), StandardCharsets.UTF_8);
    assertThat(response.statusCode()).as(response.uri() + " " + body).isEqualTo(200);
    return body;
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
