package labeljoin.control.source;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import labeljoin.control.source.SourceProtocol.StreamRange;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * Admits one consumer group to each stream of a source. The cluster keeps one position per stream,
 * so one group's watermark would pass the backlog of another. So would that of one accepted id, if
 * the topics of two Kafka clusters kept replacing each other.
 */
final class StreamReaders {
  /** A connector reports at least every 2 s. */
  private static final long SILENCE_MILLIS = 10_000;

  private record Key(int sourceIndex, String stream, String readerKind) {}

  private record Activity(long firstMillis, long lastMillis) {}

  /** The first group of each stream is the admitted one. */
  private final Map<Key, LinkedHashMap<String, Activity>> groupsByStream = new HashMap<>();

  /**
   * Returns null if the group of {@code range} is admitted, and the admitted one if that goes on
   * reporting. Throws {@code UNAVAILABLE} until it is known which.
   */
  @Nullable String findOtherGroup(int sourceIndex, StreamRange range, long nowMillis) {
    // The group is optional.
    if (range.group().isEmpty()) {
      return null;
    }
    String otherGroup =
        findOtherReader(new Key(sourceIndex, range.stream(), "group"), range.group(), nowMillis);
    if (otherGroup != null || !range.replacesStream()) {
      return otherGroup;
    }
    Key idKey = new Key(sourceIndex, range.stream(), "the connector with the accepted id");
    return findOtherReader(idKey, range.streamId(), nowMillis) == null ? null : range.group();
  }

  private @Nullable String findOtherReader(Key key, String reader, long nowMillis) {
    LinkedHashMap<String, Activity> groups =
        groupsByStream.computeIfAbsent(key, _ -> new LinkedHashMap<>());
    Activity own =
        groups.merge(
            reader,
            new Activity(nowMillis, nowMillis),
            (known, _) -> new Activity(known.firstMillis, nowMillis));
    Map.Entry<String, Activity> admitted = groups.entrySet().iterator().next();
    if (admitted.getKey().equals(reader)) {
      return null;
    } else if (admitted.getValue().lastMillis - own.firstMillis > SILENCE_MILLIS / 2) {
      return admitted.getKey();
    }
    throw ServiceException.unavailable(
        "%s %s may still be reading topic %s"
            .formatted(key.readerKind, admitted.getKey(), key.stream));
  }

  void removeSilentGroups(long nowMillis) {
    groupsByStream
        .values()
        .forEach(
            groups ->
                groups.values().removeIf(group -> nowMillis - group.lastMillis > SILENCE_MILLIS));
    groupsByStream.values().removeIf(Map::isEmpty);
  }
}
