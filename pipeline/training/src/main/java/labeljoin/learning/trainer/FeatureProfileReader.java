package labeljoin.learning.trainer;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.Pages;
import labeljoin.core.join.Shard;
import labeljoin.core.record.Schema;
import labeljoin.learning.trainer.FeatureProfile.Slice;

/**
 * Reads a {@link FeatureProfile} from the predictions in a joined cut, with bounded work. A period
 * with too many payments is divided into equal parts, of which only the start is read. A sample by
 * id would not spare the joiners any block.
 *
 * @param maxValueCount a period is read whole if its payments have at most this many values
 * @param executor decodes the pages
 */
record FeatureProfileReader(
    JoinReader join, Schema schema, long cut, long maxValueCount, Executor executor) {
  private static final int PART_COUNT = 64;
  private static final int NARROWING_FACTOR = 8;
  private static final int MAX_SAMPLED_ROW_COUNT = 16_384;
  private static final int MAX_SAMPLED_VALUE_COUNT = 1 << 20;

  /** A row's other columns cost about as much as this many values. */
  private static final int ROW_OVERHEAD = 32;

  CompletableFuture<FeatureProfile> readProfile(long fromTime, long toTime) {
    return scanRows(fromTime, toTime, 1)
        .thenCompose(
            slice ->
                slice.rowCount <= getMaxRowCount(1)
                    ? CompletableFuture.completedFuture(List.of(slice))
                    : readParts(
                        fromTime,
                        toTime,
                        Math.ceilDiv(toTime - fromTime, PART_COUNT),
                        new ArrayList<>()))
        .thenApply(slices -> new FeatureProfile(schema, slices));
  }

  private CompletableFuture<List<Slice>> readParts(
      long fromTime, long toTime, long partMillis, List<Slice> slices) {
    if (fromTime >= toTime) {
      return CompletableFuture.completedFuture(slices);
    }
    long lengthMillis = Math.min(partMillis, toTime - fromTime);
    // The previous part probably had a similar rate.
    double weight = slices.isEmpty() ? 1 : Math.max(1, slices.getLast().weight / NARROWING_FACTOR);
    return readPart(fromTime, lengthMillis, (long) Math.ceil(lengthMillis / weight))
        .thenCompose(
            slice -> {
              slices.add(slice);
              return readParts(fromTime + lengthMillis, toTime, partMillis, slices);
            });
  }

  private CompletableFuture<Slice> readPart(long fromTime, long partMillis, long scannedMillis) {
    return scanRows(fromTime, fromTime + scannedMillis, PART_COUNT)
        .thenCompose(
            slice -> {
              slice.weight = (double) partMillis / scannedMillis;
              if (slice.rowCount <= getMaxRowCount(PART_COUNT) || scannedMillis == 1) {
                return CompletableFuture.completedFuture(slice);
              }
              // The narrower scan misses a burst after its end, of which this one has some rows.
              return readPart(fromTime, partMillis, Math.ceilDiv(scannedMillis, NARROWING_FACTOR))
                  .thenApply(
                      narrow -> narrow.weight * narrow.rowCount < slice.rowCount ? slice : narrow);
            });
  }

  /** Stops once it has more than the share of one of {@code partCount} scans. */
  private CompletableFuture<Slice> scanRows(long fromTime, long toTime, int partCount) {
    int featureCount = schema.features().size();
    Slice slice =
        new Slice(
            featureCount,
            Math.min(MAX_SAMPLED_ROW_COUNT, MAX_SAMPLED_VALUE_COUNT / (featureCount + 1))
                / partCount);
    Pages<ExampleColumns> pages =
        join.readExamples(
            new ExampleQuery(ExampleQuery.ALL_PREDICTIONS, cut, fromTime, toTime, Shard.ALL),
            /* omitFeatures= */ false);
    return readPages(pages, slice, getMaxRowCount(partCount)).whenComplete((_, _) -> pages.close());
  }

  private CompletableFuture<Slice> readPages(
      Pages<ExampleColumns> pages, Slice slice, long maxRowCount) {
    return pages
        .readNext()
        .thenComposeAsync(
            page -> {
              page.forEach(slice::addRows);
              return page.isEmpty() || slice.rowCount > maxRowCount
                  ? CompletableFuture.completedFuture(slice)
                  : readPages(pages, slice, maxRowCount);
            },
            executor);
  }

  private long getMaxRowCount(int partCount) {
    return maxValueCount / (schema.features().size() + ROW_OVERHEAD) / partCount;
  }
}
