package labeljoin.node.api;

import java.util.ArrayDeque;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.Pages;
import org.jspecify.annotations.Nullable;

/**
 * Each prediction's example of the longest window that has one, as of a cut. A window has the
 * examples of one range of event times, so this reads disjoint ranges in turn.
 */
public final class NewestExamples implements Pages<ExampleColumns> {
  /** Selects these examples in place of a window's name, which is always a duration. */
  public static final String WINDOW_NAME = "newest";

  private final ArrayDeque<ExampleQuery> queries;
  private final Function<ExampleQuery, Pages<ExampleColumns>> openQuery;
  private @Nullable Pages<ExampleColumns> current;

  public NewestExamples(
      List<ExampleQuery> queries, Function<ExampleQuery, Pages<ExampleColumns>> openQuery) {
    this.queries = new ArrayDeque<>(queries);
    this.openQuery = openQuery;
  }

  /** Returns the queries for the times and the shard of {@code filter}, in ascending time. */
  public static List<ExampleQuery> planQueries(
      PipelineConfig config, CutSummary cut, ReadService.ExampleFilter filter) {
    long[] frontiers = cut.adaptToConfig(config).frontiers();
    TreeSet<Long> ends = new TreeSet<>(List.of(filter.toTime()));
    for (int index = 0; index < frontiers.length; index++) {
      ends.add(frontiers[index] + 1);
      ends.add(config.windows().get(index).startTime() + 1);
    }
    ArrayDeque<ExampleQuery> queries = new ArrayDeque<>();
    long start = Math.max(filter.fromTime(), Times.NONE + 1);
    for (long end : ends.subSet(Math.min(start, filter.toTime()), false, filter.toTime(), true)) {
      for (int index : config.listWindowsByLength().reversed()) {
        if (start > config.windows().get(index).startTime() && start <= frontiers[index]) {
          ExampleQuery last = queries.peekLast();
          boolean extendsLast =
              last != null && last.windowIndex() == index && last.toTime() == start;
          long from = extendsLast ? queries.removeLast().fromTime() : start;
          queries.add(
              new ExampleQuery(
                  index, cut.number(), from, end, filter.shard(), filter.omitsStoppedWeights()));
          break;
        }
      }
      start = end;
    }
    return List.copyOf(queries);
  }

  @Override
  public synchronized CompletableFuture<List<ExampleColumns>> readNext() {
    if (current == null && queries.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    current = current == null ? openQuery.apply(queries.remove()) : current;
    return current
        .readNext()
        .thenCompose(
            page -> {
              if (!page.isEmpty()) {
                return CompletableFuture.completedFuture(page);
              }
              closeCurrent();
              return readNext();
            });
  }

  @Override
  public synchronized void close() {
    queries.clear();
    closeCurrent();
  }

  private synchronized void closeCurrent() {
    if (current != null) {
      current.close();
      current = null;
    }
  }
}
