package labeljoin.join.store.state;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.record.ConfigChange;

/** The version of the configuration in each applied cut. */
final class ConfigHistory {
  /** What the manifest keeps of a version after 0. */
  record Version(ConfigChange change, long firstCut) {}

  private final List<Version> versions = new ArrayList<>();

  /** By version. */
  private final List<PipelineConfig> configs = new ArrayList<>();

  ConfigHistory(PipelineConfig initial, List<Version> stored) {
    configs.add(initial);
    stored.forEach(this::addVersion);
  }

  PipelineConfig getInitial() {
    return configs.getFirst();
  }

  PipelineConfig getCurrent() {
    return configs.getLast();
  }

  PipelineConfig getConfigAt(long cut) {
    int version = versions.size();
    while (version > 0 && versions.get(version - 1).firstCut > cut) {
      version--;
    }
    return configs.get(version);
  }

  /**
   * Returns the time that is one retention before the retained time of {@code cut}. Like that, it
   * never decreases.
   */
  long getTwiceRetainedTime(long cut, long deletionTime) {
    if (deletionTime == Times.NONE) {
      return Times.NONE;
    }
    PipelineConfig config = getConfigAt(cut);
    long time = config.getRetainedTime(deletionTime) - config.retentionMillis();
    for (int version = 1; version <= config.version(); version++) {
      long endTime = configs.get(version).minRetainedTime();
      if (endTime != Times.NONE) {
        time = Math.max(time, endTime - configs.get(version - 1).retentionMillis());
      }
    }
    return time;
  }

  /** Adds the versions up to {@code version}, which is that of {@code cut}. */
  void appendCut(long cut, int version, List<ConfigChange> changes) {
    while (versions.size() < version) {
      addVersion(new Version(changes.get(versions.size()), cut));
    }
  }

  List<Version> saveState() {
    return List.copyOf(versions);
  }

  private void addVersion(Version version) {
    versions.add(version);
    configs.add(getCurrent().applyChange(version.change));
  }
}
