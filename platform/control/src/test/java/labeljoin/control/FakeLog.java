package labeljoin.control;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.LogCollector;
import labeljoin.core.config.Times;
import labeljoin.core.format.Codec;
import labeljoin.core.log.Segment;

/** One stream and the watermarks, which a test changes directly. A barrier takes two rounds. */
final class FakeLog {
  private static final String KEY = "fake-log.length";

  final long[] watermarks;
  long length;

  /** While set, no barrier completes. */
  boolean isQuorumLost;

  FakeLog(int feedCount) {
    watermarks = new long[feedCount];
    Arrays.fill(watermarks, Times.NONE);
  }

  LogCollector createCollector() {
    return new LogCollector() {
      private long proposedLength;
      private long coveredRound;
      private long[] seenWatermarks = new FakeLog(watermarks.length).watermarks;

      @Override
      public CompletableFuture<?> start(ControllerTerm term) {
        return term.read(KEY)
            .thenAccept(
                values ->
                    values
                        .values()
                        .forEach(value -> proposedLength = Codec.decode(value, Long.class)));
      }

      @Override
      public CompletableFuture<Proposal> collect(long round, long cutNumber) {
        coveredRound = isQuorumLost ? coveredRound : round - 1;
        boolean grew = length > proposedLength;
        Proposal proposal =
            new Proposal(
                grew ? List.of(new Segment("stream", 1, proposedLength, length)) : List.of(),
                seenWatermarks,
                coveredRound,
                grew ? Map.of(KEY, Codec.encode(length)) : Map.of(),
                Set.of());
        proposedLength = length;
        seenWatermarks = watermarks.clone();
        return CompletableFuture.completedFuture(proposal);
      }

      @Override
      public CompletableFuture<List<String>> declareDataLost() {
        return CompletableFuture.completedFuture(List.of("stream"));
      }
    };
  }
}
