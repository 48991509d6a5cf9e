package labeljoin.server.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.BucketLocation;
import labeljoin.core.runtime.BlobStore;
import labeljoin.server.runtime.LoopbackPorts;
import labeljoin.testkit.SeaweedServer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class S3BlobStoreTest {
  private static SeaweedServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    assumeTrue(SeaweedServer.isInstalled(), "SeaweedFS (weed) is not on the PATH");
    server = new SeaweedServer(directory, LoopbackPorts.reserveBasePort(1));
  }

  @AfterAll
  static void stopServer() {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void setCredentials() {
    System.setProperty("aws.disableEc2Metadata", "true");
    System.setProperty(
        "aws.accessKeyId", SeaweedServer.CLIENT_ENVIRONMENT.get("AWS_ACCESS_KEY_ID"));
    System.setProperty(
        "aws.secretAccessKey", SeaweedServer.CLIENT_ENVIRONMENT.get("AWS_SECRET_ACCESS_KEY"));
  }

  @Test
  void readsRangesOfAnObjectUntilItIsDeleted() {
    byte[] content = new byte[3 << 20];
    new SplittableRandom(1).nextBytes(content);
    try (var store = new S3BlobStore(server.getLocation("ranges"))) {
      store.put("a/b", content).join();
      store.put("a/b", content).join();

      assertThat(store.readRange("a/b", 0, content.length).join()).isEqualTo(content);
      assertThat(store.readRange("a/b", 1000, 24).join())
          .isEqualTo(Arrays.copyOfRange(content, 1000, 1024));
      assertFailure(
          store.readRange("a/b", content.length - 1, 2), ErrorCode.UNAVAILABLE, "1 bytes");
      assertFailure(store.readRange("a/b", content.length + 1, 2), ErrorCode.UNAVAILABLE, "416");

      store.delete("a/b").join();
      store.delete("a/b").join();
      assertFailure(store.readRange("a/b", 0, 1), ErrorCode.NOT_FOUND, "ranges/a/b");
    }
  }

  @Test
  void listsMoreThanOnePageAndNothingOfAnotherPrefix() {
    try (var store = new S3BlobStore(server.getLocation("list"));
        var neighbor = new S3BlobStore(server.getLocation("list2"))) {
      neighbor.put("x/other", new byte[1]).join();
      store.put("y/other", new byte[1]).join();
      List<BlobStore.Entry> expected = new ArrayList<>();
      List<CompletableFuture<?>> puts = new ArrayList<>();
      for (int index = 0; index < 1005; index++) {
        expected.add(new BlobStore.Entry("x/%d/%04d".formatted(index / 400, index), 2));
        puts.add(store.put(expected.getLast().key(), new byte[2]));
        puts.get(Math.max(0, index - 8)).join();
      }
      puts.forEach(CompletableFuture::join);

      BlobStore.Page first = store.list("x/", null).join();
      BlobStore.Page second = store.list("x/", first.nextToken()).join();

      assertThat(first.entries()).isEqualTo(expected.subList(0, 1000));
      assertThat(second).isEqualTo(new BlobStore.Page(expected.subList(1000, 1005), null));
    }
  }

  @Test
  void aMissingBucketIsNotAMissingObject() {
    var location = new BucketLocation("s3://absent", server.getLocation("x").endpoint(), null);
    try (var store = new S3BlobStore(location)) {
      assertFailure(store.readRange("a", 0, 1), ErrorCode.UNAVAILABLE, "bucket does not exist");
    }
  }

  @Test
  void wrongCredentialsAreNotAMissingObject() {
    System.setProperty("aws.secretAccessKey", "wrong");
    try (var store = new S3BlobStore(server.getLocation("credentials"))) {
      assertFailure(store.readRange("a", 0, 1), ErrorCode.UNAVAILABLE, "403");
    }
  }

  private static void assertFailure(CompletableFuture<?> future, ErrorCode code, String text) {
    assertThat(future.handle((_, failure) -> ServiceException.unwrap(failure)).join())
        .isInstanceOfSatisfying(
            ServiceException.class, failure -> assertThat(failure.getCode()).isEqualTo(code))
        .hasMessageContaining(text);
  }
}
