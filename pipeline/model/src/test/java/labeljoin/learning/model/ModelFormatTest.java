package labeljoin.learning.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.format.CorruptDataException;
import labeljoin.core.format.Envelope;
import labeljoin.core.model.Model;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class ModelFormatTest {
  private static final Schema SCHEMA =
      new Schema(List.of(new Schema.Feature("amount", FeatureType.FLOAT64, false)));

  @Property(tries = 200, seed = "1")
  void tableFindsExactlyItsMerchants(@ForAll Set<Long> drawnKeys, @ForAll long drawnKey) {
    // An odd key is not truncated.
    long[] keys = drawnKeys.stream().mapToLong(key -> key | 1).sorted().distinct().toArray();
    MerchantTable table =
        MerchantTable.wrap(MerchantTable.encode(keys, key -> (int) (key % 251) & 0xFF));
    Arrays.stream(keys).forEach(key -> assertThat(table.findCode(key)).isEqualTo(key % 251 & 0xFF));
    assertThat(table.findCode(drawnKey | 1) == MerchantTable.ABSENT)
        .isEqualTo(Arrays.binarySearch(keys, drawnKey | 1) < 0);
  }

  /** Stored versions of release 0.3 split on this key. The value is from release 0.3.1. */
  @Test
  void thePaymentHashIsThatOfEarlierReleases() {
    PredictionRecord record =
        new PredictionRecord(
            new FeatureType[] {FeatureType.FLOAT32, FeatureType.INT64, FeatureType.STRING});
    record.setMerchantId("merchant");
    record.setFloat32(0, 12.5f);
    record.setString(2, "DE");
    assertThat(new Input(Input.Kind.PAYMENT_HASH, 0, null).computeKey(record, 0))
        .isEqualTo(4488974135807077067L);
  }

  @Test
  void largeTableTakesUnderNineBytesAMerchant() {
    long[] keys = new SplittableRandom(1).longs(200_000).sorted().toArray();
    MerchantTable table = MerchantTable.wrap(MerchantTable.encode(keys, key -> (int) key & 0xFF));
    assertThat(table.getBytes().length).isLessThan(9 * keys.length);
    assertThat(Arrays.stream(keys).allMatch(key -> table.findCode(key) == (key & 0xFF))).isTrue();
  }

  @Test
  void noTwoOfTwelveMillionMerchantsShareAKey() {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    long[] keys = new long[12_000_000];
    for (int index = 0; index < keys.length; index++) {
      record.setMerchantId("m" + index);
      keys[index] = MerchantTable.computeKey(record);
    }
    Arrays.sort(keys);
    assertThat(IntStream.range(1, keys.length).filter(index -> keys[index] == keys[index - 1]))
        .isEmpty();
  }

  @Test
  void aTableOfFormatVersion1MatchesTheLow32BitsOfTheHash() {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setMerchantId("merchant");
    int hash = (int) Input.hashMerchant(record);
    ByteWriter writer = new ByteWriter(0);
    writer.writeInt(8);
    for (int bucket = 0; bucket <= 256; bucket++) {
      writer.writeInt(bucket > (hash ^ Integer.MIN_VALUE) >>> 24 ? 1 : 0);
    }
    writer.writeInt(hash << 8 | 0x35);
    MerchantTable table = MerchantTable.wrap(new Envelope("LJMT", 1).wrap(writer.toByteArray()));
    assertThat(table.findCode(MerchantTable.computeKey(record))).isEqualTo(0x35);
    assertThat(table.findCode(MerchantTable.computeKey(record) ^ 1L << 32))
        .isEqualTo(MerchantTable.ABSENT);
  }

  @Property(seed = "1")
  void keysHaveTheOrderOfTheirValues(@ForAll double first, @ForAll double second) {
    assertThat(Long.compare(computeKey(first), computeKey(second)))
        .isEqualTo(Double.compare(first + 0.0, second + 0.0));
    assertThat(computeKey(first)).isGreaterThan(Input.MISSING);
  }

  @Test
  void priorScoresThePriorRateWithoutDerivedFeatures() {
    Model model = Artifacts.load(Artifacts.createPrior(), List.of());
    PredictionRecord record = new PredictionRecord(SCHEMA);
    model.deriveFeatures(record);
    assertThat(record.derivedFeatures[0]).isNaN();
    assertThat(model.score(record)).isEqualTo((float) Forest.PRIOR_FRAUD_RATE);
  }

  @Test
  void damagedBytesAreRefused() {
    byte[] artifact = Artifacts.createPrior();
    byte[] table = MerchantTable.encode(new long[] {1}, _ -> 1);
    for (int length = 0; length < artifact.length; length++) {
      byte[] truncated = Arrays.copyOf(artifact, length);
      assertThatThrownBy(() -> Artifacts.load(truncated, List.of()))
          .isInstanceOf(CorruptDataException.class);
    }
    table[table.length - 6] ^= 1;
    assertThatThrownBy(() -> MerchantTable.wrap(table)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void forestWithACycleIsRefused() {
    List<Input> inputs = List.of(new Input(Input.Kind.MERCHANT, 0, null));
    assertThatThrownBy(
            () ->
                new Forest(
                    0,
                    inputs,
                    new int[1],
                    new int[2],
                    new long[2],
                    new long[2],
                    new int[2],
                    new float[2]))
        .isInstanceOf(CorruptDataException.class);
  }

  private static long computeKey(double value) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    record.setFloat64(0, value);
    return new Input(Input.Kind.FEATURE, 0, null).computeKey(record, 0);
  }
}
