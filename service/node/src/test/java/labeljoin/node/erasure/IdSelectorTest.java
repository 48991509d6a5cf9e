package labeljoin.node.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.core.config.Times;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinReader.IdUses;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.join.Pages;
import labeljoin.core.runtime.EventLoop;
import labeljoin.node.erasure.ErasureProtocol.FeatureQuery;
import labeljoin.node.erasure.ErasureProtocol.ReusedIdAction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IdSelectorTest {
  private static final long LIVE_TIME = 100;

  private final EventLoop loop =
      new EventLoop() {
        @Override
        public void execute(Runnable task) {
          task.run();
        }

        @Override
        public Timer scheduleMicros(long delayMicros, Runnable task) {
          throw new UnsupportedOperationException();
        }
      };

  private final IdSelector selector =
      new IdSelector(
          loop,
          (_, _) -> CompletableFuture.completedFuture(new IdUses(List.of(LIVE_TIME), false)),
          /* maxIdCount= */ 2);

  @Test
  void refusesMoreThanOnePageUnlessItIsReadByPages() {
    List<PredictionKey> matches =
        Stream.of("d", "a", "e", "c", "b").map(id -> new PredictionKey(id, LIVE_TIME)).toList();
    assertThat(selectIds(matches, null).refusal()).contains("over 2 request ids");

    List<List<String>> pages = new ArrayList<>();
    for (String afterId = ""; afterId != null; ) {
      ErasureProtocol.Result result = selectIds(matches, afterId).result();
      pages.add(result.matchedIds());
      afterId = result.nextAfterRequestId();
    }
    assertThat(pages).containsExactly(List.of("a", "b"), List.of("c", "d"), List.of("e"));
  }

  @Test
  void refusesAnIdWhoseOnlyMatchIsAnExpiredPrediction() {
    IdSelector.Outcome outcome =
        selectIds(List.of(new PredictionKey("a", LIVE_TIME), new PredictionKey("b", 1)), null);

    assertThat(outcome.refusal()).contains("--reused-ids");
    assertThat(outcome.result().reusedIds()).containsExactly("b");
    assertThat(outcome.result().matchedIds()).isEmpty();
  }

  @Test
  void refusesAnIdWithAMatchOfSeveralPayments() {
    IdSelector.Outcome outcome =
        selectIds(
            List.of(new PredictionKey("a", LIVE_TIME), new PredictionKey("a", Times.NONE)), null);

    assertThat(outcome.result().reusedIds()).containsExactly("a");
    assertThat(outcome.result().matchedIds()).isEmpty();
  }

  private IdSelector.Outcome selectIds(List<PredictionKey> matches, @Nullable String afterId) {
    Iterator<PredictionKey> remaining = matches.iterator();
    Pages<PredictionKey> pages =
        new Pages<>() {
          @Override
          public CompletableFuture<List<PredictionKey>> readNext() {
            return CompletableFuture.completedFuture(
                remaining.hasNext() ? List.of(remaining.next()) : List.of());
          }

          @Override
          public void close() {}
        };
    return selector
        .selectIds(
            new FeatureQuery(new FeatureMatch(0, 0), ReusedIdAction.REFUSE, afterId), pages, 1)
        .join();
  }
}
