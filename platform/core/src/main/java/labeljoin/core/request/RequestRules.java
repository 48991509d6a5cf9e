package labeljoin.core.request;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.model.ServedModels;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * The rules for ids, numbers, strings and times that every protocol and connector applies.
 * Thread-safe.
 */
public final class RequestRules {
  public static final int MAX_LABELS_PER_BATCH = 50_000;

  /** How far a time may be ahead of the cluster clock. */
  public static final long MAX_LEAD_WALL_MILLIS = 60_000;

  /** 0000-01-01T00:00:00Z, the earliest time that RFC 3339 can express in UTC. */
  private static final long MIN_TIME = -62_167_219_200_000L;

  private final ClusterClock clock;
  private final ClusterState state;

  private final long maxLeadMillis;

  /** The newest version that a check has seen. */
  private volatile PipelineConfig config;

  public RequestRules(NodeContext context, ClusterState state) {
    this.state = state;
    clock = context.getClusterClock();
    maxLeadMillis = clock.toEventDuration(MAX_LEAD_WALL_MILLIS);
    config = context.getCluster().config();
  }

  public static void checkIdLength(String field, int byteCount) {
    if (byteCount < 1 || byteCount > PredictionRecord.MAX_ID_BYTES) {
      throw ServiceException.invalid(
          field + " must have 1 to " + PredictionRecord.MAX_ID_BYTES + " bytes of UTF-8");
    }
  }

  /** Refuses a label unless it has exactly one of {@code request_id} and {@code alias}. */
  public static void checkLabelKey(boolean hasRequestId, boolean hasAlias) {
    if (hasRequestId == hasAlias) {
      throw ServiceException.invalid(
          hasAlias
              ? "alias must not be sent together with request_id"
              : "request_id is required, unless the label has an alias");
    }
  }

  public static void checkId(String field, String id) {
    checkIdLength(field, encodeUtf8(field, id).length);
  }

  /** Refuses a lone surrogate, which {@link String#getBytes} would silently replace. */
  public static byte[] encodeUtf8(String field, String text) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))
          && !Character.isSupplementaryCodePoint(text.codePointAt(index++))) {
        throw ServiceException.invalid(field + " contains a lone surrogate");
      }
    }
    return text.getBytes(StandardCharsets.UTF_8);
  }

  /** Accepts any decimal whose exact value is an integer, such as {@code 1.0} and {@code 1e3}. */
  public static long parseInteger(String field, String text, long min, long max) {
    try {
      long value = new BigDecimal(text).longValueExact();
      if (value >= min && value <= max) {
        return value;
      }
    } catch (ArithmeticException | NumberFormatException e) {
      throw refuseInteger(field, min, max);
    }
    throw refuseInteger(field, min, max);
  }

  private static ServiceException refuseInteger(String field, long min, long max) {
    return ServiceException.invalid(field + " must be an integer from " + min + " to " + max);
  }

  public static LabelValue parseLabelValue(String text) {
    return switch (text) {
      case "fraud" -> LabelValue.FRAUD;
      case "legit" -> LabelValue.LEGIT;
      case "declined" -> LabelValue.DECLINED;
      case "withdrawn" -> LabelValue.WITHDRAWN;
      default ->
          throw ServiceException.invalid(
              "label must be fraud, legit, declined or withdrawn, not "
                  + ServiceException.quoteName(text));
    };
  }

  public static void checkNotNegative(String field, long value) {
    if (value < 0) {
      throw ServiceException.invalid(field + " must not be negative, but is " + value);
    }
  }

  public static void checkLabelCount(int labelCount) {
    checkBatchSize("labels", labelCount);
  }

  public static void checkBatchSize(String field, int elementCount) {
    if (elementCount > MAX_LABELS_PER_BATCH) {
      throw new ServiceException(
          ErrorCode.TOO_LARGE, field + " has more than " + MAX_LABELS_PER_BATCH + " elements");
    }
  }

  public static void checkStringLength(String field, int byteCount) {
    if (byteCount > Schema.MAX_STRING_BYTES) {
      throw ServiceException.invalid(
          field + " must have at most " + Schema.MAX_STRING_BYTES + " bytes of UTF-8");
    }
  }

  /**
   * Declares a time expired, or not, only if the clock and the newest {@code cut} agree on that.
   */
  public void checkEventTime(long eventTime, @Nullable CutSummary cut) {
    long now = clock.getEventTime();
    checkTime("event_time", eventTime, now);

    PipelineConfig current = getConfig();
    boolean expired = eventTime < current.getMinEventTime(now);
    if (expired
        ? clock.getStepVerifier().getState() == null
        : cut != null && cut.number() > 0 && eventTime < current.getMinEventTime(cut.time())) {
      throw ServiceException.unavailable(
          "event_time %s may be older than the retention: this scorer's clock reads %s, which no cut confirms"
              .formatted(Times.formatTime(eventTime), Times.formatTime(now)));
    }
    if (expired && !isExpiryCertain(eventTime, cut)) {
      throw ServiceException.unavailable(
          "event_time %s is older than the retention, but no controller confirms this scorer's retention; retry on any scorer"
              .formatted(Times.formatTime(eventTime)));
    } else if (expired) {
      throw refuseTime(
          now,
          ServiceException.EVENT_TIME_EXPIRED,
          "event_time %s is older than the retention; the cluster clock reads %s"
              .formatted(Times.formatTime(eventTime), Times.formatTime(now)));
    }
  }

  /** Returns the earliest event time that is within the retention now. */
  public long getRetainedTime() {
    return getConfig().getMinEventTime(clock.getEventTime());
  }

  /** A longer retention, which this node may have missed, returns nothing that a cut expired. */
  private boolean isExpiryCertain(long eventTime, @Nullable CutSummary cut) {
    long time;
    if (state.isCurrent()) {
      time = clock.getEventTime();
    } else {
      time = cut == null || cut.number() == 0 ? Times.NONE : cut.getDeletionTime();
    }
    return eventTime < getConfig().getRetainedTime(time);
  }

  private PipelineConfig getConfig() {
    PipelineConfig known = config;
    PipelineConfig current = known.applyChanges(state.getSchema().configChanges());
    if (current.version() > known.version()) {
      config = current;
    }
    return current;
  }

  /** An old request has no aggregates, and may name a version. */
  public boolean isOld(long eventTime) {
    return eventTime <= getLastOldTime();
  }

  private long getLastOldTime() {
    return clock.getLatestPossibleTime() - ServedModels.getRetryHorizon(clock);
  }

  /** Refuses the {@code model_version} of a request that is not old. */
  public void checkMayNameVersion(long eventTime) {
    if (!isOld(eventTime)) {
      throw refuseTime(
          clock.getEventTime(),
          "",
          "model_version is only allowed in an old request, and event_time %s is after %s"
              .formatted(Times.formatTime(eventTime), Times.formatTime(getLastOldTime())));
    }
  }

  /** Returns whether a refusal of {@code time} needs {@link #confirmRefusal}. */
  public boolean isFarAhead(long time) {
    return time > clock.getEventTime() + maxLeadMillis / 2;
  }

  /**
   * Completes, on any thread, with {@code refusal}, or with {@code UNAVAILABLE} unless another zone
   * confirms this node's clock.
   */
  public CompletableFuture<ServiceException> confirmRefusal(ServiceException refusal) {
    return clock
        .checkWithPeer()
        .handle(
            (confirmed, failure) ->
                (failure == null && confirmed) || refusal.getCode() == ErrorCode.UNAVAILABLE
                    ? refusal
                    : ServiceException.unavailable(
                        refusal.getMessage()
                            + "; this scorer's clock is not confirmed, so retry on any scorer"));
  }

  public void checkTime(String field, long time, long now) {
    if (time < MIN_TIME) {
      throw ServiceException.invalid(field + " is before the year 0000");
    }
    if (time > now + maxLeadMillis && time > clock.getLatestPossibleTime() + maxLeadMillis) {
      CutSummary cut = state.get(StateKeys.NEWEST_CUT);
      if (cut != null && cut.number() > 0 && cut.time() > now + maxLeadMillis) {
        throw ServiceException.unavailable(
            "%s %s cannot be checked: the clocks have stepped back to %s, and the newest cut has the time %s"
                .formatted(
                    field,
                    Times.formatTime(time),
                    Times.formatTime(now),
                    Times.formatTime(cut.time())));
      }
      throw refuseTime(
          now,
          "",
          "%s %s is more than one minute of wall time ahead of the cluster clock, which reads %s"
              .formatted(field, Times.formatTime(time), Times.formatTime(now)));
    }
  }

  /**
   * Clients never retry an invalid request, so only a confirmed clock may declare one invalid. The
   * reading {@code now} may be from before the confirmation, and then far from the present one.
   */
  private ServiceException refuseTime(long now, String reason, String message) {
    return clock.isConfirmed() && Math.abs(clock.getEventTime() - now) < maxLeadMillis / 2
        ? new ServiceException(ErrorCode.INVALID_ARGUMENT, reason, message)
        : ServiceException.unavailable(message + ", but is not confirmed; retry on any scorer");
  }
}
