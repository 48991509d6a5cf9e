package labeljoin.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import labeljoin.core.cluster.WaitReason;
import labeljoin.server.security.Authorizer;

/** Asks one node whether it, or its cluster, has started. */
record ReadinessProbe(String httpUrl, ClusterDirectory directory) {
  private static final int TIMEOUT_MILLIS = 5000;

  /** {@code statusCode} is 0 without a reply. */
  private record Response(int statusCode, String body) {}

  boolean isReady() {
    return get("/readyz").statusCode == HttpURLConnection.HTTP_OK;
  }

  /**
   * Returns whether a controller answers this scorer and, if {@code requiresAllCopies}, every
   * component has reported to it.
   */
  boolean isClusterFormed(boolean requiresAllCopies) throws IOException {
    Response response = get("/v1/status");
    if (response.statusCode == HttpURLConnection.HTTP_UNAUTHORIZED) {
      // The token was revoked, so the cluster has formed before and its status cannot be read.
      return true;
    }
    JsonNode status = new ObjectMapper().readTree(response.body);
    return !status.path("stale").asBoolean(true)
        && (!requiresAllCopies || status.path("under_replicated_count").asLong() == 0);
  }

  /** Returns the wait reasons with one of {@code selectedCodes} in this scorer's status. */
  List<String> listWaitReasons(WaitReason.Code... selectedCodes) throws IOException {
    List<String> names = Stream.of(selectedCodes).map(WaitReason.Code::getPublicName).toList();
    JsonNode status = new ObjectMapper().readTree(get("/v1/status").body);
    JsonNode codes = status.path("wait_reason_codes");
    return IntStream.range(0, codes.size())
        .filter(index -> names.contains(codes.get(index).asText()))
        .mapToObj(index -> status.path("wait_reasons").path(index).asText())
        .toList();
  }

  private Response get(String path) {
    try {
      HttpURLConnection connection =
          (HttpURLConnection) URI.create(httpUrl + path).toURL().openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection secure) {
        JdkSslContext tls =
            (JdkSslContext)
                SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(directory.getAuthorityCertificate().toFile())
                    .build();
        secure.setSSLSocketFactory(tls.context().getSocketFactory());
        secure.setRequestProperty(
            "Authorization",
            "Bearer " + Files.readString(directory.getTokenFile(Authorizer.READ)).strip());
      }
      connection.setConnectTimeout(TIMEOUT_MILLIS);
      connection.setReadTimeout(TIMEOUT_MILLIS);
      try {
        int statusCode = connection.getResponseCode();
        return new Response(
            statusCode,
            statusCode == HttpURLConnection.HTTP_OK
                ? new String(connection.getInputStream().readAllBytes(), StandardCharsets.UTF_8)
                : "{}");
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return new Response(0, "{}");
    }
  }
}
