package labeljoin.join.query;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Times;
import labeljoin.core.format.PackedMessage;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.Endpoint;
import labeljoin.join.store.HashRange;
import org.jspecify.annotations.Nullable;

/**
 * Reads from partition owners. A request names exact ranges; a node that does not run one of them,
 * or has not applied the cut, answers {@code UNAVAILABLE}, and the client routes again.
 */
public final class QueryProtocol {
  /** A joiner answers it without touching its disk. */
  public static final Endpoint<Endpoint.Empty, Endpoint.Empty> PROBE =
      new Endpoint<>(
          "join.probe",
          1,
          Endpoint.Empty.class,
          Endpoint.Empty.class,
          Endpoint.TrafficClass.CONTROL);

  public static final Endpoint<LookUpRequest, JoinReader.History> LOOK_UP =
      new Endpoint<>(
          "join.look-up",
          2,
          LookUpRequest.class,
          JoinReader.History.class,
          Endpoint.TrafficClass.BULK);
  public static final Endpoint<LookUpRequest, JoinReader.IdUses> LOOK_UP_USES =
      new Endpoint<>(
          "join.look-up-uses",
          1,
          LookUpRequest.class,
          JoinReader.IdUses.class,
          Endpoint.TrafficClass.BULK);
  public static final Endpoint<ErasedIdsRequest, JoinReader.ErasedIds> FIND_ERASED_IDS =
      new Endpoint<>(
          "join.find-erased-ids",
          1,
          ErasedIdsRequest.class,
          JoinReader.ErasedIds.class,
          Endpoint.TrafficClass.BULK);
  public static final Endpoint<ScanRequest, ScanReply> SCAN =
      new Endpoint<>(
          "join.scan", 6, ScanRequest.class, ScanReply.class, Endpoint.TrafficClass.BULK);

  /** Keeps the scan's cursors open, those that wait for a slow reader included. */
  public static final Endpoint<ScanId, Endpoint.Empty> RENEW_SCAN =
      new Endpoint<>(
          "join.renew-scan", 1, ScanId.class, Endpoint.Empty.class, Endpoint.TrafficClass.BULK);

  public static final Endpoint<ScanId, Endpoint.Empty> CLOSE_SCAN =
      new Endpoint<>(
          "join.close-scan", 1, ScanId.class, Endpoint.Empty.class, Endpoint.TrafficClass.BULK);

  /**
   * The controller answers with a cut that holds every finished erasure and joined change of the
   * retention, or with 0. An export asks it first, since both its reader and a former owner may
   * have missed one.
   */
  public static final Endpoint<Endpoint.Empty, Long> READ_ERASURE_CUT =
      new Endpoint<>(
          "join.read-erasure-cut",
          1,
          Endpoint.Empty.class,
          Long.class,
          Endpoint.TrafficClass.CONTROL);

  /** Every joiner forwards these to another, for an {@link OwnerRouter}. */
  public static final List<Endpoint<?, ?>> RELAYED_ENDPOINTS =
      List.of(PROBE, LOOK_UP, LOOK_UP_USES, FIND_ERASED_IDS, SCAN, RENEW_SCAN, CLOSE_SCAN);

  public record RelayRequest(String ownerId, byte[] encodedRequest, long timeoutMillis) {}

  public record LookUpRequest(HashRange range, String requestId, long cut, int maxBytes) {}

  /** The ids need not be in {@code range}. */
  public record ErasedIdsRequest(HashRange range, List<String> requestIds, long cut) {}

  /** Selects a {@link ScanType}. */
  public enum ScanKind {
    EXAMPLES,
    EXAMPLE_CHANGES,
    UNMATCHED_LABELS,
    HELD_LABELS,
    TRAINING_CHANGES,
    ACTIVITY,
    LABEL_EFFECTS,
    ALIAS_CONFLICTS,
    AGGREGATE_CHANGES,
    SAMPLE,
    MATCHING_IDS,
    /** Needs protocol version 6. */
    PREDICTION_COUNTS;

    /** Returns whether API clients start such scans. */
    public boolean isExport() {
      return this == EXAMPLES
          || this == EXAMPLE_CHANGES
          || this == UNMATCHED_LABELS
          || this == HELD_LABELS
          || this == ALIAS_CONFLICTS
          || this == SAMPLE
          || this == PREDICTION_COUNTS;
    }
  }

  /** The components after {@code cut} are set for the kinds that take them. */
  public record ScanQuery(
      ScanKind kind,
      long afterCut,
      long cut,
      JoinReader.@Nullable ExampleQuery examples,
      JoinReader.@Nullable TrainingQuery training,
      JoinReader.@Nullable AggregateQuery aggregates,
      ExampleColumns.@Nullable Layout layout,
      @Nullable ChangeFilter changeFilter,
      long minClockTime,
      long maxClockTime,
      JoinReader.@Nullable SampleQuery sample,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable FeatureMatch match,
      @JsonInclude(JsonInclude.Include.NON_NULL) JoinReader.@Nullable CountQuery count) {
    static ScanQuery ofCount(JoinReader.CountQuery query, ExampleColumns.Layout layout) {
      return new ScanQuery(
          ScanKind.PREDICTION_COUNTS,
          0,
          query.cut(),
          null,
          null,
          null,
          layout,
          null,
          Times.NONE,
          Times.NONE,
          null,
          null,
          query);
    }

    static ScanQuery ofSample(JoinReader.SampleQuery query) {
      return new ScanQuery(
          ScanKind.SAMPLE,
          0,
          query.cut(),
          null,
          null,
          null,
          null,
          null,
          Times.NONE,
          Times.NONE,
          query,
          null,
          null);
    }

    public static ScanQuery ofCuts(ScanKind kind, long afterCut, long cut) {
      return new ScanQuery(
          kind,
          afterCut,
          cut,
          null,
          null,
          null,
          null,
          null,
          Times.NONE,
          Times.NONE,
          null,
          null,
          null);
    }

    static ScanQuery ofMatch(FeatureMatch match, long cut, ExampleColumns.Layout layout) {
      return new ScanQuery(
          ScanKind.MATCHING_IDS,
          0,
          cut,
          null,
          null,
          null,
          layout,
          null,
          Times.NONE,
          Times.NONE,
          null,
          match,
          null);
    }
  }

  /**
   * Page 0 opens a cursor. Later pages name the store and the cursor that it returned. Repeating a
   * page is safe.
   */
  public record PagePosition(HashRange range, int pageIndex, long storeId, long cursorId) {}

  /**
   * Asks for one page at each position.
   *
   * @param erasureCut a store opens no cursor before it has applied this cut
   */
  public record ScanRequest(
      long scanId, ScanQuery query, long erasureCut, int pageBytes, List<PagePosition> positions) {}

  /**
   * Items in the encoding of their {@link ScanType}, possibly none.
   *
   * @param batches large items, which are not copied into {@code items}
   */
  public record Page(long storeId, long cursorId, byte[] items, List<byte[]> batches, boolean last)
      implements PackedMessage {
    public static Page readFrom(DataInput input) throws IOException {
      return new Page(
          input.readLong(),
          input.readLong(),
          PackedMessage.readArray(input),
          PackedMessage.readArrays(input),
          input.readBoolean());
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeLong(storeId);
      output.writeLong(cursorId);
      PackedMessage.writeArray(items, output);
      PackedMessage.writeArrays(batches, output);
      output.writeBoolean(last);
    }

    @Override
    public int estimateSize() {
      return 2 * Long.BYTES
          + Integer.BYTES
          + items.length
          + PackedMessage.getArraysSize(batches)
          + 1;
    }
  }

  public record ScanReply(List<Page> pages) implements PackedMessage {
    public static ScanReply readFrom(DataInput input) throws IOException {
      List<Page> pages = new ArrayList<>();
      for (int pageCount = input.readInt(); pageCount > 0; pageCount--) {
        pages.add(Page.readFrom(input));
      }
      return new ScanReply(pages);
    }

    @Override
    public void writeTo(DataOutput output) throws IOException {
      output.writeInt(pages.size());
      for (Page page : pages) {
        page.writeTo(output);
      }
    }

    @Override
    public int estimateSize() {
      return Integer.BYTES + pages.stream().mapToInt(Page::estimateSize).sum();
    }
  }

  public record ScanId(long scanId) {}

  private QueryProtocol() {}

  /** Returns the cut that a value of {@link StateKeys#ERASURE_CUT} demands, or refuses the read. */
  public static long checkErasureCut(@Nullable Long erasureCut) {
    if (erasureCut != null && erasureCut == Long.MAX_VALUE) {
      throw ServiceException.unavailable(
          "the ids of `labeljoin restore --erasures` are being erased");
    }
    return erasureCut == null ? 0 : erasureCut;
  }

  public static <R> Endpoint<RelayRequest, R> createRelayEndpoint(Endpoint<?, R> endpoint) {
    return new Endpoint<>(
        endpoint.name() + ".relay",
        endpoint.formatVersion(),
        RelayRequest.class,
        endpoint.replyType(),
        endpoint.trafficClass());
  }
}
