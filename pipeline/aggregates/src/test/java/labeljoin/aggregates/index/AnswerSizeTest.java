package labeljoin.aggregates.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.format.Codec;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch buffers its answers, so the size of one must not grow with its key's history. */
class AnswerSizeTest {
  private static final int PAYMENT_COUNT = 20_000;
  private static final int MAX_ANSWER_BYTES = 16 << 10;
  private static final Schema SCHEMA =
      ConfigParser.parse(
              """
              features: []
              aggregates: [{name: count, key: merchant_id, function: count, window: 1d}]
              label_sources: [{name: issuer}]
              """)
          .initialSchema();

  private final IndexFixture fixture =
      new IndexFixture(SCHEMA, SeriesIndex.Shape.DEFAULT, 0, 16 << 20);

  @BeforeEach
  void addPayments() {
    for (int time = 0; time < PAYMENT_COUNT; time++) {
      fixture.index.applyChange(createRow(time, 1));
    }
  }

  @Test
  void theAnswerOfALargeKeyIsSmall() {
    assertThat(measureAnswerBytes()).isLessThan(MAX_ANSWER_BYTES);
  }

  @Test
  void theAnswerOfAnErasedLargeKeyIsSmall() {
    erasePayments();

    assertThat(measureAnswerBytes()).isLessThan(MAX_ANSWER_BYTES);
  }

  @Test
  void anAnswerHasTheFormOfRelease040UntilTheUpgradeIsFinalized() {
    erasePayments();
    fixture.index.setLegacyFormatsCondition(() -> true);

    assertThat(fixture.writeAnswers(List.of(createRow(PAYMENT_COUNT, 0)), null))
        .startsWith(AnswerMerger.PARTS);
  }

  @Test
  void theAnswersOfABatchFitIntoAMessage() {
    erasePayments();
    fixture.index.setLegacyFormatsCondition(() -> true);
    List<KeyRows> requests = Collections.nCopies(512, createRow(PAYMENT_COUNT, 0));

    assertThat(fixture.writeAnswers(requests, null).length).isLessThan(Codec.MAX_MESSAGE_BYTES / 4);
    List<double[]> values = fixture.answerRequests(requests);
    assertThat(values.getFirst()[0]).isZero();
    assertThat(values.getLast()[0]).isNaN();
  }

  private void erasePayments() {
    for (int time = 0; time < PAYMENT_COUNT; time++) {
      KeyRows erasure = createRow(time, 2);
      long id = erasure.rows().getId(0);
      erasure.rows().removeRows(0, 1);
      erasure.rows().addRow(time, id, Integer.MAX_VALUE, 2, true);
      fixture.index.applyChange(erasure);
    }
  }

  private int measureAnswerBytes() {
    return fixture.writeAnswers(List.of(createRow(PAYMENT_COUNT, 0)), null).length;
  }

  private KeyRows createRow(long time, long cut) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setRequestId("r" + time);
    record.setMerchantId("m");
    KeyRows change = Objects.requireNonNull(fixture.series.createChange(record));
    fixture.series.addPayment(change.rows(), record, time, 0, cut);
    return change;
  }
}
