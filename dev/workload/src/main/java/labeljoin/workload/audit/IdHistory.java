package labeljoin.workload.audit;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.FeatureMap;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;
import org.jspecify.annotations.Nullable;

/** Everything that was sent for one request id, and what the cluster shows for it. */
final class IdHistory {
  /** A distinct request, with all its transmissions that were not refused. */
  static final class SentRequest {
    final ScoreRequest request;
    final List<ScoreReply> replies = new ArrayList<>(1);
    int callCount;
    long firstSendTick = History.NEVER;
    long firstAcknowledgeTick = History.NEVER;
    long firstSendTime = Long.MAX_VALUE;
    private long lastSendTime = Long.MIN_VALUE;
    private long firstReplyTime = Long.MAX_VALUE;

    SentRequest(ScoreRequest request) {
      this.request = request;
    }

    /** Returns the time by which it was first scored, if it was. */
    long getLatestScoringTime() {
      return replies.isEmpty() ? lastSendTime : firstReplyTime;
    }
  }

  /** A record, without a copy of its features. {@code sent} is null if no request matches. */
  record RecordSummary(@Nullable SentRequest sent, ScoreReply reply, int derivedFeaturesHash) {}

  /** An example, without a copy of its features. */
  record ExampleSummary(
      int windowIndex,
      long eventTime,
      RecordSummary record,
      Outcome outcome,
      int revision,
      long cut) {
    boolean hasKey(int windowIndex, long eventTime) {
      return this.windowIndex == windowIndex && this.eventTime == eventTime;
    }
  }

  final String requestId;
  final List<SentRequest> requests = new ArrayList<>(1);

  /** The first acknowledgement's tick of each distinct label event that was not refused. */
  final Map<SourcedLabel, Long> labelTicks = new LinkedHashMap<>();

  /** From {@code /v1/examples}, as of the audited cut. */
  final List<ExampleSummary> examples = new ArrayList<>();

  /** From the change feed, in its order. */
  final List<ExampleSummary> changes = new ArrayList<>();

  final List<SourcedLabel> unmatchedLabels = new ArrayList<>();

  /** The reply of a look-up by id, if one was made. */
  @Nullable Prediction lookup;

  IdHistory(String requestId) {
    this.requestId = requestId;
  }

  void addScoreCall(History.ScoreCall call) {
    SentRequest sent =
        requests.stream().filter(s -> s.request.equals(call.request)).findFirst().orElse(null);
    if (sent == null) {
      sent = new SentRequest(call.request);
      requests.add(sent);
    }
    sent.callCount++;
    sent.firstSendTick = Math.min(sent.firstSendTick, call.sendTick);
    sent.firstAcknowledgeTick = Math.min(sent.firstAcknowledgeTick, call.acknowledgeTick);
    sent.firstSendTime = Math.min(sent.firstSendTime, call.sendTime);
    sent.lastSendTime = Math.max(sent.lastSendTime, call.sendTime);
    ScoreReply reply = call.reply;
    if (reply != null) {
      sent.firstReplyTime = Math.min(sent.firstReplyTime, call.replyTime);
    }
    if (reply != null && !sent.replies.contains(reply)) {
      sent.replies.add(reply);
    }
  }

  /** Returns whether something was sent that may or may not have been logged. */
  boolean isUncertain() {
    return requests.stream().anyMatch(sent -> sent.replies.isEmpty())
        || labelTicks.containsValue(History.NEVER);
  }

  /** Returns whether there is exactly one acknowledged record, and every example carries it. */
  boolean isProvedByExamples() {
    if (requests.size() != 1 || requests.getFirst().replies.size() != 1 || examples.isEmpty()) {
      return false;
    }
    ScoreReply reply = requests.getFirst().replies.getFirst();
    return examples.stream().allMatch(example -> example.record().reply().equals(reply));
  }

  /** Returns the earliest event time or label time that was sent. */
  long getEarliestTime() {
    return LongStream.concat(
            requests.stream().mapToLong(sent -> sent.request.eventTime()),
            labelTicks.keySet().stream().mapToLong(event -> event.label().labelTime()))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  RecordSummary summarizeRecord(ServedRecord record) {
    return summarize(record, sent -> sent.request.equals(record.request()));
  }

  /** An example has its prediction's event time, which may differ from that of its record. */
  ExampleSummary summarizeExample(Example example, int windowIndex) {
    ScoreRequest carried = example.record().request();
    RecordSummary record =
        summarize(example.record(), sent -> hasSameContent(sent.request, carried));
    Outcome outcome =
        example.outcome().equals(Outcome.UNLABELLED) ? Outcome.UNLABELLED : example.outcome();
    if (!examples.isEmpty() && examples.getLast().record().equals(record)) {
      record = examples.getLast().record();
    }
    return new ExampleSummary(
        windowIndex, carried.eventTime(), record, outcome, example.revision(), example.cut());
  }

  /** Compares all but the event times. {@code first} may be a {@link FeatureMap}. */
  static boolean hasSameContent(ScoreRequest first, ScoreRequest second) {
    return first.attempt() == second.attempt()
        && first.merchantId().equals(second.merchantId())
        && first.features().equals(second.features());
  }

  private RecordSummary summarize(ServedRecord record, Predicate<SentRequest> isMatch) {
    SentRequest match = requests.stream().filter(isMatch).findFirst().orElse(null);
    return new RecordSummary(match, record.reply(), record.derivedFeatures().hashCode());
  }
}
