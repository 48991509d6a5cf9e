package labeljoin.join.query;

import java.util.Collection;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Function;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.format.ByteReader;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.Codec;
import labeljoin.core.join.AliasConflict;
import labeljoin.core.join.ExampleColumns;
import labeljoin.core.join.JoinActivity;
import labeljoin.core.join.JoinReader.ExampleQuery;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.join.LabelEffect;
import labeljoin.core.join.SampledPrediction;
import labeljoin.core.join.TrainingChange;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelEvent;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.partition.PartitionStore;

/** How one kind of scan opens its cursor on a store, and how its items are encoded. */
public record ScanType<T>(
    BiFunction<PartitionStore, QueryProtocol.ScanRequest, Cursor<T>> opener,
    PageEncoding<T> encoding) {
  /** Converts between items and pages. */
  public interface PageEncoding<T> {
    void writeItem(T item, PageWriter page);

    void readItems(QueryProtocol.Page page, Collection<T> output);

    int getRowCount(T item);
  }

  private record RowEncoding<T>(BiConsumer<T, ByteWriter> encoder, Function<ByteReader, T> decoder)
      implements PageEncoding<T> {
    @Override
    public void writeItem(T item, PageWriter page) {
      encoder.accept(item, page.getItems());
    }

    @Override
    public void readItems(QueryProtocol.Page page, Collection<T> output) {
      for (ByteReader reader = new ByteReader(page.items()); reader.getRemaining() > 0; ) {
        output.add(decoder.apply(reader));
      }
    }

    @Override
    public int getRowCount(T item) {
      return 1;
    }
  }

  private record ColumnEncoding(ExampleColumns.Layout layout)
      implements PageEncoding<ExampleColumns> {
    @Override
    public void writeItem(ExampleColumns item, PageWriter page) {
      page.addBatch(item.getEncoded());
    }

    @Override
    public void readItems(QueryProtocol.Page page, Collection<ExampleColumns> output) {
      page.batches().forEach(batch -> output.add(new ExampleColumns(batch, layout)));
    }

    @Override
    public int getRowCount(ExampleColumns item) {
      return item.getRowCount();
    }
  }

  /** Passes sequences of encoded {@link KeyRows} on without decoding them. */
  private record KeyRowsEncoding() implements PageEncoding<byte[]> {
    private static final int ESTIMATED_ROW_BYTES = 48;

    @Override
    public void writeItem(byte[] item, PageWriter page) {
      page.addBatch(item);
    }

    @Override
    public void readItems(QueryProtocol.Page page, Collection<byte[]> output) {
      output.addAll(page.batches());
    }

    @Override
    public int getRowCount(byte[] item) {
      return Math.ceilDiv(item.length, ESTIMATED_ROW_BYTES);
    }
  }

  static final ScanType<LabelEvent> UNMATCHED_LABELS =
      createForRows(
          (store, query) -> store.readUnmatchedLabels(query.cut()),
          LabelEvent::encode,
          LabelEvent::decode);

  static final ScanType<LabelEvent> HELD_LABELS =
      createForRows(
          (store, query) -> store.readHeldLabels(query.cut()),
          LabelEvent::encode,
          LabelEvent::decode);
  static final ScanType<TrainingChange> TRAINING_CHANGES =
      createForRows(
          (store, query) -> store.readTrainingChanges(Objects.requireNonNull(query.training())),
          ItemCodec::writeTrainingChange,
          ItemCodec::readTrainingChange);

  static final ScanType<SampledPrediction> SAMPLE =
      createForRows(
          (store, query) -> store.readSample(Objects.requireNonNull(query.sample())),
          SampledPrediction::encode,
          SampledPrediction::decode);

  static final ScanType<long[]> PREDICTION_COUNTS =
      createForRows(
          (store, query) ->
              store.countPredictions(
                  Objects.requireNonNull(query.count()),
                  Objects.requireNonNull(query.layout())
                      .featureTypes()
                      .toArray(FeatureType[]::new)),
          (counts, writer) -> ItemCodec.writeBytes(Codec.encode(counts), writer),
          reader -> Codec.decode(ItemCodec.readBytes(reader), long[].class));

  static final ScanType<JoinActivity> ACTIVITY =
      createForRows(
          (store, query) -> store.readActivity(query.afterCut(), query.cut()),
          (activity, writer) -> ItemCodec.writeBytes(Codec.encode(activity), writer),
          reader -> Codec.decode(ItemCodec.readBytes(reader), JoinActivity.class));

  static final ScanType<LabelEffect> LABEL_EFFECTS =
      createForRows(
          (store, query) -> store.readLabelEffects(query.afterCut(), query.cut()),
          ItemCodec::writeLabelEffect,
          ItemCodec::readLabelEffect);

  static final ScanType<AliasConflict> ALIAS_CONFLICTS =
      createForRows(
          (store, query) -> store.readAliasConflicts(query.cut()),
          (conflict, writer) -> ItemCodec.writeBytes(Codec.encode(conflict), writer),
          reader -> Codec.decode(ItemCodec.readBytes(reader), AliasConflict.class));

  static final ScanType<byte[]> AGGREGATE_CHANGES =
      new ScanType<>(
          (store, request) ->
              store.readAggregateChanges(
                  Objects.requireNonNull(request.query().aggregates()),
                  Objects.requireNonNull(request.query().layout())
                      .featureTypes()
                      .toArray(FeatureType[]::new)),
          new KeyRowsEncoding());

  static final ScanType<PredictionKey> MATCHING_IDS =
      createForRows(
          (store, query) ->
              store.readMatchingIds(
                  Objects.requireNonNull(query.match()),
                  query.cut(),
                  Objects.requireNonNull(query.layout())
                      .featureTypes()
                      .toArray(FeatureType[]::new)),
          (key, writer) -> {
            LabelEvent.writeId(writer, key.requestId());
            writer.writeLong(key.eventTime());
          },
          reader -> new PredictionKey(LabelEvent.readId(reader), reader.readLong()));

  public static ScanType<?> of(QueryProtocol.ScanQuery query) {
    return switch (query.kind()) {
      case EXAMPLES, EXAMPLE_CHANGES -> createForExamples(query);
      case UNMATCHED_LABELS -> UNMATCHED_LABELS;
      case HELD_LABELS -> HELD_LABELS;
      case TRAINING_CHANGES -> TRAINING_CHANGES;
      case SAMPLE -> SAMPLE;
      case PREDICTION_COUNTS -> PREDICTION_COUNTS;
      case MATCHING_IDS -> MATCHING_IDS;
      case ACTIVITY -> ACTIVITY;
      case LABEL_EFFECTS -> LABEL_EFFECTS;
      case AGGREGATE_CHANGES -> AGGREGATE_CHANGES;
      case ALIAS_CONFLICTS -> ALIAS_CONFLICTS;
    };
  }

  /** Serves the kinds {@code EXAMPLES} and {@code EXAMPLE_CHANGES}. */
  static ScanType<ExampleColumns> createForExamples(QueryProtocol.ScanQuery query) {
    ExampleColumns.Layout layout = Objects.requireNonNull(query.layout());
    return new ScanType<>(
        (store, request) ->
            query.kind() == QueryProtocol.ScanKind.EXAMPLES
                ? store.readExamples(
                    hideOverdue(
                        Objects.requireNonNull(query.examples()),
                        store.findOverdueTime(query.minClockTime())),
                    layout,
                    request.pageBytes())
                : store.readExampleChanges(
                    query.afterCut(),
                    query.cut(),
                    query.minClockTime(),
                    query.maxClockTime(),
                    Objects.requireNonNull(query.changeFilter()),
                    layout,
                    request.pageBytes()),
        new ColumnEncoding(layout));
  }

  private static ExampleQuery hideOverdue(ExampleQuery query, long overdueTime) {
    long fromTime = Math.max(query.fromTime(), overdueTime);
    return new ExampleQuery(
        query.windowIndex(),
        query.cut(),
        fromTime,
        Math.max(fromTime, query.toTime()),
        query.shard(),
        query.omitsStoppedWeights());
  }

  private static <T> ScanType<T> createForRows(
      BiFunction<PartitionStore, QueryProtocol.ScanQuery, Cursor<T>> opener,
      BiConsumer<T, ByteWriter> encoder,
      Function<ByteReader, T> decoder) {
    return new ScanType<>(
        (store, request) -> opener.apply(store, request.query()),
        new RowEncoding<>(encoder, decoder));
  }
}
