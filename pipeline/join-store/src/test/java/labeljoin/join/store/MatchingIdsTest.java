package labeljoin.join.store;

import static labeljoin.join.store.StoreFixture.HOUR;
import static labeljoin.join.store.StoreFixture.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import labeljoin.core.config.Times;
import labeljoin.core.join.FeatureMatch;
import labeljoin.core.join.JoinReader.PredictionKey;
import labeljoin.core.record.PredictionRecord;
import org.junit.jupiter.api.Test;

/** What {@code erase --feature} finds if payments share an id within the dedupe window. */
class MatchingIdsTest {
  private static final float MATCHED_AMOUNT = 7;

  private final StoreFixture fixture = new StoreFixture();

  @Test
  void aMatchHasNoEventTimeIfAnotherPaymentUsesItsId() {
    Random random = new Random(1);
    List<PredictionKey> expected = new ArrayList<>();
    for (int index = 0; index < 100; index++) {
      String requestId = "pay-" + index;
      List<PredictionRecord> records = new ArrayList<>();
      // Some ids have enough retries with a changed feature to overflow.
      int retryCount = random.nextInt(4) == 0 ? 80 : random.nextInt(3);
      for (int attempt = 1; attempt <= retryCount; attempt++) {
        records.add(fixture.createRecord(requestId, ORIGIN, attempt, 1));
      }
      records.add(fixture.createRecord(requestId, ORIGIN, 0, MATCHED_AMOUNT));
      boolean isShared = random.nextBoolean();
      if (isShared && random.nextBoolean()) {
        PredictionRecord other = fixture.createRecord(requestId, ORIGIN - HOUR, 1, 2);
        other.setMerchantId("other");
        other.clearFeatures();
        records.add(other);
      } else if (isShared) {
        records.add(fixture.createRecord(requestId, ORIGIN - random.nextInt(3) * HOUR, 0, 2));
      }
      Collections.shuffle(records, random);
      fixture.applyCut(records);
      expected.add(new PredictionKey(requestId, isShared ? Times.NONE : ORIGIN));
    }

    String featureName = fixture.schema.features().getFirst().name();
    var match =
        FeatureMatch.parse(
            fixture.schema, StoreFixture.HASHER, featureName, Float.toString(MATCHED_AMOUNT));
    assertThat(
            fixture.readAll(
                store -> store.readMatchingIds(match, fixture.cut, fixture.schema.getTypes())))
        .containsExactlyInAnyOrderElementsOf(expected);
  }
}
