package labeljoin.learning.report;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.join.Pages;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.ServedModels;
import labeljoin.learning.importer.ImportedModel;
import org.jspecify.annotations.Nullable;

/**
 * Finds the times from which another model served: the first, an import, a pin, a rollback, or the
 * learner after those. The earlier model's labels say nothing of such a model's quality, whereas
 * the learner's successive versions resemble each other.
 */
public final class ModelSwitches {
  private static final List<String> SOURCE_NOTES =
      List.of(ImportedModel.SOURCE_HASH_NOTE, Manifest.PIN_NOTE, Manifest.ROLLBACK_NOTE);

  private final Pages<Manifest> pages;
  private final int firstVersion;
  private final List<Long> times = new ArrayList<>();
  private @Nullable List<String> lastSource;

  private ModelSwitches(Pages<Manifest> pages, int firstVersion) {
    this.pages = pages;
    this.firstVersion = firstVersion;
  }

  /** Returns the ascending event times of the switches after {@code firstVersion}. */
  public static CompletableFuture<List<Long>> readTimes(ServedModels models, int firstVersion) {
    Pages<Manifest> pages = models.readManifests(Math.max(0, firstVersion - 1));
    return new ModelSwitches(pages, firstVersion).readPages().whenComplete((_, _) -> pages.close());
  }

  private CompletableFuture<List<Long>> readPages() {
    return pages
        .readNext()
        .thenCompose(
            page -> {
              page.forEach(this::addManifest);
              return page.isEmpty() ? CompletableFuture.completedFuture(times) : readPages();
            });
  }

  private void addManifest(Manifest manifest) {
    List<String> source =
        SOURCE_NOTES.stream().map(name -> manifest.notes().getOrDefault(name, "")).toList();
    if (manifest.version() > firstVersion && !source.equals(lastSource)) {
      times.add(manifest.effectiveFrom());
    }
    lastSource = source;
  }
}
