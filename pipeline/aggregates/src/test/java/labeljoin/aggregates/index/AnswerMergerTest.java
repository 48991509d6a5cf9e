package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import org.junit.jupiter.api.Test;

class AnswerMergerTest {
  /** The warm-up of a scorer creates one whether or not the cluster has aggregates. */
  @Test
  void acceptsAClusterWithoutSeries() {
    assertThatCode(() -> new AnswerMerger(List.of(), 1000)).doesNotThrowAnyException();
  }
}
