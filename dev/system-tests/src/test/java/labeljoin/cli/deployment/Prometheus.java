package labeljoin.cli.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.server.runtime.LoopbackPorts;

/** A Prometheus process that scrapes a cluster as the job {@code labeljoin}. */
final class Prometheus implements AutoCloseable {
  private final Process process;
  private final ApiCaller api;

  Prometheus(LocalCluster cluster, Path directory) throws IOException {
    String address = "127.0.0.1:" + LoopbackPorts.reserveBasePort(1);
    Path config =
        Files.writeString(
            directory.resolve("prometheus.yaml"),
            "scrape_configs: [{job_name: labeljoin, scrape_interval: 2s, static_configs: [{targets: %s}]}]"
                .formatted(
                    cluster.getScorerUrls().stream()
                        .map(url -> "'" + URI.create(url).getAuthority() + "'")
                        .toList()));
    process =
        new ProcessBuilder(
                Programs.findProgram("prometheus").getPath(),
                "--config.file=" + config,
                "--storage.tsdb.path=" + directory.resolve("data"),
                "--web.listen-address=" + address)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("prometheus.log").toFile())
            .start();
    api = new ApiCaller(List.of("http://" + address), cluster.getDirectory(), "");
  }

  /** Returns the series of an instant query, and fails if the query is invalid. */
  JsonNode evaluateQuery(String query) {
    return api.get("/api/v1/query?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8))
        .at("/data/result");
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
