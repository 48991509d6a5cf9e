package labeljoin.learning.serving;

import java.util.Map;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.model.Manifest;
import labeljoin.core.model.Model;
import labeljoin.core.model.ServedModels.Version;

/**
 * A committed model version.
 *
 * @param sourceRound the training round that produced the artifact
 * @param publishedRound the newest round published so far; above {@code sourceRound} in a rollback
 */
public record PublishedVersion(
    Manifest manifest, ModelFiles files, long sourceRound, long publishedRound) {
  public int getNumber() {
    return manifest.version();
  }

  public long getEffectiveFrom() {
    return manifest.effectiveFrom();
  }

  public PublishedVersion withEffectiveFrom(long effectiveFrom) {
    return copyWith(effectiveFrom, manifest.notes());
  }

  /** Scoring reads no notes, and they are most of a version's size. */
  PublishedVersion withoutNotes() {
    return copyWith(getEffectiveFrom(), Map.of());
  }

  Version toLoaded(PipelineConfig config, Model model) {
    return new Version(
        getNumber(),
        getEffectiveFrom(),
        manifest.getModelEffectiveFrom(),
        manifest.computeTrainedUntil(config),
        model,
        manifest.threshold());
  }

  private PublishedVersion copyWith(long effectiveFrom, Map<String, String> notes) {
    return new PublishedVersion(
        new Manifest(
            manifest.version(),
            manifest.parentVersion(),
            manifest.cut(),
            effectiveFrom,
            manifest.sha256(),
            manifest.completenessThreshold(),
            manifest.windows(),
            notes,
            manifest.threshold()),
        files,
        sourceRound,
        publishedRound);
  }
}
