package labeljoin.cli.common;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import labeljoin.adminclient.Endpoints;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name a running cluster. */
public final class ConnectionOptions {
  /** The first scorer of {@code cluster start} with its default ports. */
  private static final String LOCAL_URL = "http://127.0.0.1:7400";

  @Option(
      names = "--url",
      split = ",",
      paramLabel = "URL",
      description =
          "The HTTP URLs of a running cluster's scorers. A command that needs a cluster defaults to "
              + LOCAL_URL
              + ".")
  private @Nullable List<URI> urls;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description =
          "For a cluster with tokens: read.token to read, label-SOURCE.token to send labels, else admin.token.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      description = "The certificate of the cluster's authority (ca.pem), for https URLs.")
  private @Nullable Path authorityFile;

  public boolean isGiven() {
    return urls != null;
  }

  public @Nullable Path getAuthorityFile() {
    return authorityFile;
  }

  public boolean usesTls() {
    return urls != null && urls.stream().anyMatch(url -> "https".equals(url.getScheme()));
  }

  public Endpoints getEndpoints() throws IOException {
    List<URI> scorerUrls = Objects.requireNonNullElse(urls, List.of(URI.create(LOCAL_URL)));
    for (URI url : scorerUrls) {
      if (url.getHost() == null
          || !List.of("http", "https").contains(String.valueOf(url.getScheme()))) {
        throw new UsageException("--url must look like http://127.0.0.1:7400, not " + url);
      }
    }
    return new Endpoints(
        scorerUrls, tokenFile == null ? null : readToken(tokenFile), authorityFile);
  }

  /** The error omits the file's content, which may be another secret. */
  private static String readToken(Path file) throws IOException {
    String token = Files.readString(file, StandardCharsets.ISO_8859_1).strip();
    if (!token.matches("\\p{Graph}+")) {
      throw new UsageException(
          "--token-file " + file + " must hold one token, as tokens/read.token does");
    }
    return token;
  }
}
