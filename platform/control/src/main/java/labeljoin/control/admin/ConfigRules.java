package labeljoin.control.admin;

import java.util.List;
import java.util.Objects;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.ConfigChange;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;

/** Which changes of the configuration are valid. */
final class ConfigRules {
  private ConfigRules() {}

  /**
   * Returns false if {@code change} repeats an earlier command, and throws a {@link
   * ServiceException} if it is invalid.
   *
   * @param config the version that the changes of {@code schema} lead to
   */
  static boolean checkChange(PipelineConfig config, Schema schema, ConfigChange change) {
    if (change.source() != null) {
      return checkSource(config, schema.configChanges(), change.source());
    } else if (change.window() != null) {
      return checkWindow(config, change.window());
    }
    return checkRetention(
        config, schema, Objects.requireNonNull(change.retention()).lengthMillis());
  }

  private static boolean checkSource(
      PipelineConfig config, List<ConfigChange> changes, ConfigChange.NewSource added) {
    LabelSource source = added.source();
    if (changes.stream()
        .map(ConfigChange::source)
        .anyMatch(earlier -> earlier != null && isSameCommand(earlier, added))) {
      return false;
    } else if (config.findSourceIndex(source.name()) >= 0) {
      throw createConflict(
          "source %s exists already; its min_delay and precedence cannot change, and `labeljoin sources resize` changes its partitions",
          source.name());
    } else if (added.before() != null && config.findSourceIndex(added.before()) < 0) {
      throw ServiceException.invalid(
          "before names the unknown source %s; the sources are %s"
              .formatted(
                  ServiceException.quoteName(added.before()),
                  config.labelSources().stream().map(LabelSource::name).toList()));
    } else if (config.labelSources().size() >= PipelineConfig.MAX_SOURCE_COUNT) {
      throw createConflict(
          "the cluster has %d sources already, which is the limit",
          PipelineConfig.MAX_SOURCE_COUNT);
    } else if (config.getFeedCount() + source.partitionCount() > PipelineConfig.MAX_FEED_COUNT) {
      throw createConflict(
          "partitions must be at most %d, since all sources together may have %d",
          PipelineConfig.MAX_FEED_COUNT - config.getFeedCount(), PipelineConfig.MAX_FEED_COUNT);
    }
    return true;
  }

  private static boolean isSameCommand(
      ConfigChange.NewSource first, ConfigChange.NewSource second) {
    return first.source().name().equals(second.source().name())
        && first.source().partitionCount() == second.source().partitionCount()
        && first.source().minDelayMillis() == second.source().minDelayMillis()
        && Objects.equals(first.before(), second.before());
  }

  private static boolean checkWindow(PipelineConfig config, Window added) {
    for (Window window : config.windows()) {
      if (window.name().equals(added.name()) && window.startTime() != Times.NONE) {
        return false;
      } else if (window.lengthMillis() == added.lengthMillis()) {
        throw createConflict(
            "window %s exists already, with the length of %s", window.name(), added.name());
      }
    }
    if (added.lengthMillis() > config.getLongestWindow().lengthMillis()) {
      throw ServiceException.invalid(
          "window %s must be shorter than the longest window, %s, whose label the scores predict"
              .formatted(added.name(), config.getLongestWindow().name()));
    } else if (config.windows().size() >= PipelineConfig.MAX_WINDOW_COUNT) {
      throw createConflict(
          "the cluster has %d windows already, which is the limit",
          PipelineConfig.MAX_WINDOW_COUNT);
    }
    return true;
  }

  private static boolean checkRetention(
      PipelineConfig config, Schema schema, long retentionMillis) {
    if (retentionMillis < config.getLongestWindow().lengthMillis()) {
      throw ServiceException.invalid(
          "retention must be at least the longest window, " + config.getLongestWindow().name());
    }
    for (Schema.Feature feature : schema.features()) {
      Aggregate aggregate = feature.aggregate();
      if (aggregate != null && !feature.retired() && retentionMillis < aggregate.windowMillis()) {
        throw ServiceException.invalid(
            "retention must be at least the window of the aggregate %s, %s"
                .formatted(feature.name(), aggregate.window()));
      }
    }
    return retentionMillis != config.retentionMillis();
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static ServiceException createConflict(String format, Object... arguments) {
    return new ServiceException(ErrorCode.CONFLICT, String.format(format, arguments));
  }
}
