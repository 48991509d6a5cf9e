package labeljoin.server.s3;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import labeljoin.core.config.BucketLocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stores differ in their answer to the deletion of an absent object. */
class S3DeletionTest {
  @ParameterizedTest
  @CsvSource({"404, NoSuchKey, true", "404, NoSuchBucket, false", "403, AccessDenied, false"})
  void succeedsOnlyIfTheObjectIsAbsent(int status, String code, boolean succeeds) throws Exception {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty("aws.accessKeyId", "test");
    System.setProperty("aws.secretAccessKey", "test");
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body =
              ("<Error><Code>" + code + "</Code></Error>").getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(status, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    try (var store = new S3BlobStore(new BucketLocation("s3://bucket/prefix", endpoint, null))) {
      assertThat(store.delete("a").handle((_, failure) -> failure == null).join())
          .isEqualTo(succeeds);
    } finally {
      server.stop(0);
    }
  }
}
