package labeljoin.server.http;

import io.netty.handler.codec.http.HttpMethod;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.join.Pages;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.Model;
import labeljoin.core.model.ServedModels;
import labeljoin.scoring.FeatureIndex;
import labeljoin.server.api.Blocking;
import labeljoin.server.api.ScorerApi;
import labeljoin.server.http.json.ClusterWriter;
import labeljoin.server.http.json.JsonOutput;
import labeljoin.server.http.json.JsonValues;
import labeljoin.server.http.json.RecordParser;
import labeljoin.server.security.Authorizer;

/** The calls that read and evaluate published models. */
final class ModelRoutes {
  private final ScorerApi api;
  private final ServedModels models;
  private final ClusterWriter clusterWriter;

  ModelRoutes(ScorerApi api) {
    this.api = api;
    models = api.services.models();
    clusterWriter = new ClusterWriter(api);
  }

  List<Route> getRoutes() {
    return List.of(
        new Route(HttpMethod.GET, "/v1/models", Authorizer.READ, this::readManifests),
        new Route(
            HttpMethod.GET, "/v1/models/{version}/artifact", Authorizer.READ, this::readArtifact),
        new Route(HttpMethod.POST, "/v1/models/{version}/score", Authorizer.READ, this::score));
  }

  /** Streams one JSON object, since a retention period has tens of thousands of versions. */
  private Reply readManifests(Request request) {
    long afterVersion = Objects.requireNonNullElse(request.findNumber("after_version"), 0L);
    int limit = request.getInt("limit", Integer.MAX_VALUE);
    Pages<Manifest> pages =
        models.readManifests(Math.clamp(afterVersion, 0, Integer.MAX_VALUE - 1));
    return new Reply.Streamed(
        Reply.JSON,
        "",
        new PagedChunks<>(
            api::acquireStreamPermit,
            new LimitedPages<>(pages, limit),
            PagedChunks.MAX_ROWS_PER_CHUNK,
            new ManifestArray()));
  }

  private Reply readArtifact(Request request) {
    return Reply.createBytes(
        "application/octet-stream", Blocking.await(models.readArtifact(request.getPathVersion())));
  }

  private Reply score(Request request) {
    Model model = Blocking.await(models.loadVersion(request.getPathVersion())).model();
    FeatureIndex features = FeatureIndex.createForNode(api.services.state());
    float score = model.score(new RecordParser().parseModelInput(request.body, features));
    ByteWriter body = new ByteWriter(32);
    JsonValues.writeAscii(body, "{\"score\":");
    JsonValues.writeFloat32(body, score);
    JsonValues.writeAscii(body, "}\n");
    return Reply.createBytes(Reply.JSON, body.toByteArray());
  }

  private final class ManifestArray implements PagedChunks.Renderer<Manifest> {
    private int writtenCount;

    @Override
    public byte[] render(List<Manifest> manifests) {
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      if (writtenCount == 0) {
        output.writeBytes("{\"models\":[".getBytes(StandardCharsets.UTF_8));
      }
      for (Manifest manifest : manifests) {
        if (writtenCount++ > 0) {
          output.write(',');
        }
        byte[] line = JsonOutput.encodeObject(json -> clusterWriter.writeManifest(json, manifest));
        output.write(line, 0, line.length - 1);
      }
      if (manifests.isEmpty()) {
        output.writeBytes("]}\n".getBytes(StandardCharsets.UTF_8));
      }
      return output.toByteArray();
    }
  }

  private static final class LimitedPages<T> implements Pages<T> {
    private final Pages<T> pages;
    private int remainingCount;

    LimitedPages(Pages<T> pages, int limit) {
      this.pages = pages;
      remainingCount = limit;
    }

    @Override
    public CompletableFuture<List<T>> readNext() {
      if (remainingCount == 0) {
        return CompletableFuture.completedFuture(List.of());
      }
      return pages
          .readNext()
          .thenApply(
              page -> {
                List<T> kept = page.subList(0, Math.min(page.size(), remainingCount));
                remainingCount -= kept.size();
                return kept;
              });
    }

    @Override
    public void close() {
      pages.close();
    }
  }
}
