package labeljoin.core.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.format.CorruptDataException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PredictionRecordTest {
  @Property(tries = 100, seed = "1")
  void decodingRestoresEveryValueAndRefusesEveryPrefix(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    FeatureType[] types = FeatureType.values();
    List<Schema.Feature> features =
        IntStream.range(0, random.nextInt(1, 20))
            .mapToObj(i -> new Schema.Feature("f" + i, types[random.nextInt(types.length)], false))
            .toList();
    PredictionRecord expected = new PredictionRecord(new Schema(features));
    expected.setRequestId("request");
    expected.setMerchantId("merchant");
    if (random.nextBoolean()) {
      expected.decision = Decisions.pack(random.nextBoolean(), random.nextFloat());
    }
    IntStream.range(0, features.size())
        .filter(_ -> random.nextInt(4) > 0)
        .forEach(index -> setRandomValue(expected, index, random));
    byte[] encoded = expected.encode();

    PredictionRecord actual = new PredictionRecord(new Schema(features)).decode(encoded);
    for (int index = 0; index < features.size(); index++) {
      assertThat(getValue(actual, index)).isEqualTo(getValue(expected, index));
    }
    assertThat(Float.valueOf(actual.decision)).isEqualTo(Float.valueOf(expected.decision));
    assertThat(Float.valueOf(PredictionRecord.readDecision(encoded)))
        .isEqualTo(Float.valueOf(expected.decision));
    assertThat(actual.encode()).isEqualTo(encoded);
    for (int length = 0; length < encoded.length; length++) {
      byte[] prefix = Arrays.copyOf(encoded, length);
      assertThatThrownBy(() -> actual.decode(prefix)).isInstanceOf(CorruptDataException.class);
    }
  }

  private static void setRandomValue(PredictionRecord record, int index, SplittableRandom random) {
    switch (record.getType(index)) {
      case FLOAT32 -> record.setFloat32(index, random.nextFloat(-9, 9));
      case FLOAT64, INT64 -> record.setBits(index, random.nextLong());
      case BOOL -> record.setBits(index, random.nextInt(2));
      case STRING -> record.setString(index, ("é" + index).repeat(random.nextInt(4)));
    }
  }

  private static Object getValue(PredictionRecord record, int index) {
    if (!record.isPresent(index)) {
      return List.of();
    }
    return record.getType(index) == FeatureType.STRING
        ? record.getString(index)
        : record.getBits(index);
  }
}
