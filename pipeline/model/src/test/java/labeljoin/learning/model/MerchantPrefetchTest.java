package labeljoin.learning.model;

import static org.assertj.core.api.Assertions.assertThatCode;

import org.junit.jupiter.api.Test;

class MerchantPrefetchTest {
  @Test
  void staysWithinATableWhoseOuterBucketsAreEmpty() {
    for (long[] keys : new long[][] {{}, {0}}) {
      MerchantTable table = MerchantTable.wrap(MerchantTable.encode(keys, _ -> 1));
      assertThatCode(() -> table.touchBuckets(new long[] {Long.MIN_VALUE, 0, Long.MAX_VALUE}))
          .doesNotThrowAnyException();
    }
  }
}
