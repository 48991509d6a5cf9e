package labeljoin.testkit;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import labeljoin.core.config.BucketLocation;

/** A SeaweedFS process with one S3 bucket, on loopback and without telemetry. */
public final class SeaweedServer implements AutoCloseable {
  /** Makes the AWS SDK use static credentials, and never the instance metadata service. */
  public static final Map<String, String> CLIENT_ENVIRONMENT =
      Map.of(
          "AWS_ACCESS_KEY_ID", "test-access-key",
          "AWS_SECRET_ACCESS_KEY", "test-secret-key",
          "AWS_EC2_METADATA_DISABLED", "true");

  private static final String BUCKET_NAME = "labeljoin-test";
  private static final List<String> PORT_OPTIONS =
      Stream.of("s3", "filer", "master", "volume")
          .flatMap(service -> Stream.of(service + ".port", service + ".port.grpc"))
          .toList();

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final int basePort;
  private final Process process;

  /** Starts the server on eight ports from {@code basePort}, and waits until it takes writes. */
  public SeaweedServer(Path directory, int basePort) throws IOException, InterruptedException {
    this.basePort = basePort;
    this.directory = Files.createDirectories(directory);
    process = startProcess();
  }

  /**
   * Returns whether {@code weed} is on the PATH. With LABELJOIN_REQUIRE_SEAWEEDFS set, as in CI,
   * its absence is an error.
   */
  public static boolean isInstalled() {
    boolean installed = findProgram().isPresent();
    if (!installed && System.getenv("LABELJOIN_REQUIRE_SEAWEEDFS") != null) {
      throw new IllegalStateException("LABELJOIN_REQUIRE_SEAWEEDFS is set, but PATH has no weed");
    }
    return installed;
  }

  public BucketLocation getLocation(String prefix) {
    return new BucketLocation(
        "s3://" + BUCKET_NAME + "/" + prefix, "http://127.0.0.1:" + getPort("s3.port"), null);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Process startProcess() throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                findProgram().orElseThrow().toString(),
                "server",
                "-s3",
                "-dir=" + directory,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=1024",
                "-master.electionTimeout=1s",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-s3.port.iceberg=0"));
    PORT_OPTIONS.forEach(option -> command.add("-" + option + "=" + getPort(option)));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(getLogFile().toFile());
    builder.environment().putAll(CLIENT_ENVIRONMENT);
    Process started = builder.start();
    try {
      waitUntilWritable(started);
    } catch (IOException | InterruptedException e) {
      started.destroyForcibly();
      throw e;
    }
    return started;
  }

  /**
   * Writing a file that is too large for the filer's own database creates the bucket and its
   * volumes. A new master does that after 15 s.
   */
  private void waitUntilWritable(Process started) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      while (!isAccepted(client, "s3.port", "GET", "/status")
          || !isAccepted(client, "filer.port", "PUT", "/buckets/" + BUCKET_NAME + "/ready")) {
        if (!started.isAlive() || System.nanoTime() - deadlineNanos > 0) {
          throw new IOException("weed did not start:\n" + Files.readString(getLogFile()));
        }
        Thread.sleep(100);
      }
    }
  }

  private boolean isAccepted(HttpClient client, String portOption, String method, String path)
      throws InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + getPort(portOption) + path))
            .method(
                method,
                HttpRequest.BodyPublishers.ofByteArray(
                    new byte[method.equals("PUT") ? 5 << 20 : 0]))
            .timeout(Duration.ofSeconds(30))
            .build();
    try {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() < 300;
    } catch (IOException notListening) {
      return false;
    }
  }

  private Path getLogFile() {
    return directory.resolve("weed.log");
  }

  private int getPort(String option) {
    return basePort + PORT_OPTIONS.indexOf(option);
  }

  private static Optional<Path> findProgram() {
    return Stream.of(
            Objects.requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator, -1))
        .map(entry -> Path.of(entry, "weed"))
        .filter(Files::isExecutable)
        .findFirst();
  }
}
